version: "2"

run:
  timeout: 5m
  build-tags:
    - knownbugs
    - release
  allow-parallel-runners: true

linters:
  default: standard
  enable:
    - bidichk
    - copyloopvar
    - depguard
    - durationcheck
    - errorlint
    - gocognit
    - gocritic
    - intrange
    - misspell
    - modernize
    - nolintlint
    - revive
    - unconvert
    - usestdlibvars
    - wastedassign
  settings:
    depguard:
      rules:
        product:
          files: ["!$test", "!**/internal/testing/**", "!**/cmd/tuvalo-bench/**", "!**/experiments/**"]
          deny:
            - {pkg: tuvalo.example/spectator/internal/testing, desc: tuvalo links no test code}
        # No role imports another role's implementation. nodeapi and record are the archive's interface.
        archive:
          list-mode: lax
          files: ["**/internal/**", "!$test", "!**/internal/testing/**", "!**/internal/archive/**"]
          allow: [tuvalo.example/spectator/internal/archive/nodeapi, tuvalo.example/spectator/internal/archive/record]
          deny:
            - {pkg: tuvalo.example/spectator/internal/archive, desc: it is another role's implementation}
        coordinator:
          list-mode: lax
          files: ["**/internal/**", "!$test", "!**/internal/testing/**", "!**/internal/coordinator/**"]
          deny:
            - {pkg: tuvalo.example/spectator/internal/coordinator, desc: it is another role's implementation}
        origin:
          list-mode: lax
          files: ["**/internal/**", "!$test", "!**/internal/testing/**", "!**/internal/origin/**"]
          deny:
            - {pkg: tuvalo.example/spectator/internal/origin, desc: it is another role's implementation}
        relay:
          list-mode: lax
          files: ["**/internal/**", "!$test", "!**/internal/testing/**", "!**/internal/relay/**"]
          deny:
            - {pkg: tuvalo.example/spectator/internal/relay, desc: it is another role's implementation}
    gocognit:
      min-complexity: 30
    nolintlint:
      require-explanation: true
      require-specific: true
  exclusions:
    presets:
      - std-error-handling # Close, Flush, os.Remove and printing
    paths:
      - node_modules

formatters:
  enable:
    - gofmt
    - goimports
  settings:
    goimports:
      local-prefixes:
        - tuvalo.example/spectator

issues:
  max-issues-per-linter: 0
  max-same-issues: 0
