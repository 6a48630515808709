set -e; go build -o new ./cmd/meridian; patch -p1 < exp/old.patch; go build -o old ./cmd/meridian; patch -R -p1 < exp/old.patch
