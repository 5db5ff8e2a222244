version: "2"

run:
  build-tags: [clients, image, kubernetes, real]

linters:
  default: standard # errcheck, govet, ineffassign, staticcheck, unused
  enable:
    - bodyclose
    - copyloopvar
    - depguard
    - durationcheck
    - errorlint
    - misspell
    - nolintlint
    - revive
    - unconvert
  settings:
    depguard:
      rules:
        client:
          files: ["${base-path}/*.go", "${base-path}/internal/transport/*.go", "!$test"]
          deny:
            - {pkg: github.com/latelydb/lately/internal/engine, desc: the client must not pull in the server}
            - {pkg: github.com/latelydb/lately/internal/eventloop, desc: the client must not pull in the server}
            - {pkg: github.com/latelydb/lately/internal/daemon, desc: the client must not pull in the server}
    errcheck:
      exclude-functions: [fmt.Fprint, fmt.Fprintf, fmt.Fprintln]
    nolintlint:
      require-explanation: true
      require-specific: true
    revive:
      rules:
        - name: context-as-argument
          arguments: [{allowTypesBefore: "*testing.T,*testing.B,testing.TB"}]
        - name: error-naming
        - name: error-return
        - name: error-strings
        - name: exported
          arguments: [disableChecksOnConstants, disableChecksOnMethods, disableStutteringCheck]
        - name: indent-error-flow
        - name: package-comments
        - name: receiver-naming
        - name: superfluous-else
        - name: unreachable-code
        - name: var-naming
          arguments: [[], [], [{skipPackageNameChecks: true}]]
  exclusions:
    rules:
      # A deferred Close has nobody to report to. Files that were written are synced and closed by hand.
      - linters: [errcheck]
        source: '^\s*defer .*\.Close\(\)'
      # It takes a slice of byte-sized constants, which print by name, for text.
      - linters: [staticcheck]
        text: QF1010

formatters:
  enable: [gofmt]

issues:
  max-issues-per-linter: 0
  max-same-issues: 0
