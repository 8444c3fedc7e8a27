version: "2"

linters:
  default: standard
  enable:
    - bodyclose
    - copyloopvar
    - depguard
    - durationcheck
    - errorlint
    - gocritic
    - misspell
    - nolintlint
    - revive
    - unconvert
    - unparam
    - usestdlibvars
    - wastedassign
  settings:
    # The import order of docs/architecture.md. Tests are exempt.
    depguard:
      rules:
        base:
          list-mode: lax
          files: ["**/internal/base/**", "!$test"]
          deny: &otherLayers [{pkg: serafin.example/store/, desc: "it breaks the import order of docs/architecture.md"}]
          allow:
            - serafin.example/store/internal/base
        client:
          list-mode: lax
          files: ["**/client/**", "!$test"]
          deny: *otherLayers
          allow:
            - serafin.example/store/internal/base
            - serafin.example/store/client
        domain:
          list-mode: lax
          files: ["**/internal/domain/**", "!$test"]
          deny: *otherLayers
          allow:
            - serafin.example/store/internal/base
            - serafin.example/store/internal/domain
        flow:
          list-mode: lax
          files: ["**/internal/flow/**", "!$test"]
          deny: *otherLayers
          allow:
            - serafin.example/store/internal/base
            - serafin.example/store/internal/flow
        net:
          list-mode: lax
          files: ["**/internal/net/**", "!$test"]
          deny: *otherLayers
          allow:
            - serafin.example/store/internal/base
            - serafin.example/store/internal/net
        disk:
          list-mode: lax
          files: ["**/internal/disk/**", "!$test"]
          deny: *otherLayers
          allow:
            - serafin.example/store/internal/base
            - serafin.example/store/internal/disk
        archive:
          list-mode: lax
          files: ["**/internal/archive/**", "!**/objectstoretest/**", "!$test"]
          deny: *otherLayers
          allow:
            - serafin.example/store/internal/base
            - serafin.example/store/internal/archive
        multiraft:
          list-mode: lax
          files: ["**/internal/multiraft/**", "!$test"]
          deny: *otherLayers
          allow:
            - serafin.example/store/internal/base
            - serafin.example/store/internal/net
            - serafin.example/store/internal/disk
            - serafin.example/store/internal/multiraft
        cluster:
          list-mode: lax
          files: ["**/internal/cluster/**", "!$test"]
          deny: *otherLayers
          allow:
            - serafin.example/store/internal/base
            - serafin.example/store/internal/domain
            - serafin.example/store/internal/flow
            - serafin.example/store/internal/net
            - serafin.example/store/internal/disk
            - serafin.example/store/internal/multiraft
            - serafin.example/store/internal/cluster
        files:
          list-mode: lax
          files: ["**/internal/files/**", "!$test"]
          deny: *otherLayers
          allow:
            - serafin.example/store/internal/base
            - serafin.example/store/internal/domain
            - serafin.example/store/internal/flow
            - serafin.example/store/internal/net
            - serafin.example/store/internal/disk
            - serafin.example/store/internal/files
        records:
          list-mode: lax
          files: ["**/internal/records/**", "!$test"]
          deny: *otherLayers
          allow:
            - serafin.example/store/internal/base
            - serafin.example/store/internal/domain
            - serafin.example/store/internal/flow
            - serafin.example/store/internal/records
        store:
          list-mode: lax
          files: ["**/internal/store/**", "!$test"]
          deny: *otherLayers
          allow:
            - serafin.example/store/internal/base
            - serafin.example/store/internal/archive
            - serafin.example/store/internal/domain
            - serafin.example/store/internal/flow
            - serafin.example/store/internal/net
            - serafin.example/store/internal/multiraft
            - serafin.example/store/internal/cluster
            - serafin.example/store/internal/files
            - serafin.example/store/internal/records
            - serafin.example/store/internal/store
        recovery:
          list-mode: lax
          files: ["**/internal/recovery/**", "!$test"]
          deny: *otherLayers
          allow:
            - serafin.example/store/internal/base
            - serafin.example/store/internal/domain
            - serafin.example/store/internal/net
            - serafin.example/store/internal/disk
            - serafin.example/store/internal/multiraft
            - serafin.example/store/internal/records
            - serafin.example/store/internal/recovery
        server:
          list-mode: lax
          files: ["**/internal/server/**", "!$test"]
          deny: *otherLayers
          allow:
            - serafin.example/store/internal/base
            - serafin.example/store/internal/archive
            - serafin.example/store/internal/domain
            - serafin.example/store/internal/flow
            - serafin.example/store/internal/net
            - serafin.example/store/internal/disk
            - serafin.example/store/internal/multiraft
            - serafin.example/store/internal/cluster
            - serafin.example/store/internal/files
            - serafin.example/store/internal/records
            - serafin.example/store/internal/store
            - serafin.example/store/internal/recovery
            - serafin.example/store/internal/server
        cli:
          list-mode: lax
          files: ["**/internal/cli/**", "!$test"]
          deny: *otherLayers
          allow:
            - serafin.example/store/internal/base
            - serafin.example/store/internal/archive
            - serafin.example/store/internal/domain
            - serafin.example/store/internal/net
            - serafin.example/store/internal/cluster
            - serafin.example/store/client
            - serafin.example/store/internal/cli
        dev:
          list-mode: lax
          files: ["**/internal/dev/**", "!$test"]
          deny: *otherLayers
          allow:
            - serafin.example/store/internal/base
            - serafin.example/store/internal/archive
            - serafin.example/store/internal/domain
            - serafin.example/store/internal/net
            - serafin.example/store/internal/cluster
            - serafin.example/store/internal/cli
            - serafin.example/store/client
            - serafin.example/store/internal/dev
        verify:
          list-mode: lax
          files: ["**/internal/verify/**", "!$test"]
          deny: *otherLayers
          allow:
            - serafin.example/store/internal/base
            - serafin.example/store/internal/domain
            - serafin.example/store/internal/records
            - serafin.example/store/internal/recovery
            - serafin.example/store/internal/verify
    nolintlint:
      require-explanation: true
      require-specific: true
    revive:
      rules:
        - name: context-as-argument
          arguments:
            - allowTypesBefore: "*testing.T,*testing.B,testing.TB"
        - name: context-keys-type
        - name: error-naming
        - name: error-return
        - name: error-strings
        - name: errorf
        - name: increment-decrement
        - name: indent-error-flow
        - name: range
        - name: receiver-naming
        - name: redefines-builtin-id
        - name: superfluous-else
        - name: time-naming
        - name: unreachable-code
        - name: var-declaration
        - name: var-naming
  exclusions:
    presets:
      # Unchecked errors of Close, Flush, os.Remove and the print functions.
      - std-error-handling

formatters:
  enable:
    - gofmt

issues:
  max-issues-per-linter: 0
  max-same-issues: 0
