go build -o new ./cmd/meridian
