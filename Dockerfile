# One replica, or any other command. docs/operations.md says how to run it.
FROM --platform=$BUILDPLATFORM golang:1.26 AS build
ARG TARGETOS TARGETARCH
WORKDIR /src
COPY go.mod go.sum ./
RUN go mod download
# This includes .git, from which Go records the commit that `meridian version` names.
COPY . .
RUN export CGO_ENABLED=0 GOOS=$TARGETOS GOARCH=$TARGETARCH \
    && mkdir -p /image/usr/local/bin /image/usr/share/doc/meridian /image/var/lib/meridian \
    && mkdir -m 1777 /image/tmp \
    && go build -trimpath -buildvcs=auto -ldflags "-s -w" -o /image/usr/local/bin/meridian ./cmd/meridian \
    && scripts/licenses.sh /image/usr/share/doc/meridian/licenses

FROM scratch
COPY --from=build /image/ /
# For a vault in a bucket.
COPY --from=build /etc/ssl/certs/ca-certificates.crt /etc/ssl/certs/
USER 65532:65532
ENV MERIDIAN_DIR=/var/lib/meridian
ENTRYPOINT ["/usr/local/bin/meridian"]
CMD ["node", "--json"]
