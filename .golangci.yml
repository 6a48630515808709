version: "2"
run:
  build-tags: [long]
linters:
  default: standard
  enable:
    - bodyclose
    - copyloopvar
    - errorlint
    - gocritic
    - intrange
    - nilerr
    - nolintlint
    - revive
    - unconvert
    - unparam
    - usestdlibvars
  exclusions:
    generated: strict
    presets: [std-error-handling]
    rules:
      # The ledger's tests import their harness with a dot, so that they read as scripts.
      - path: internal/ledger/.*_test\.go
        text: should not use dot imports
formatters:
  enable: [gofmt, goimports]
