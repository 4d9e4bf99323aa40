version: "2"
run:
  allow-parallel-runners: true
  build-tags: [browser, mutation]
issues:
  max-issues-per-linter: 0
  max-same-issues: 0
formatters:
  enable: [gofmt]
linters:
  default: standard
  enable: [bodyclose, copyloopvar, depguard, errorlint, forbidigo, misspell, nolintlint, unconvert, usestdlibvars, wastedassign]
  exclusions:
    generated: strict
    presets: [std-error-handling]
    rules:
      - {linters: [forbidigo], path-except: internal/(httpserver|sigv4|s3|object)/}
      - {linters: [forbidigo], path: _test\.go}
  settings:
    forbidigo:
      forbid:
        - pattern: ^(strings|bytes)\.(EqualFold|ToLower|TrimSpace|Fields|FieldsSeq)$|^strings\.ToUpper$
          msg: protocol tokens are ASCII; use package ascii
    # Imports point down the layers of docs/architecture.md.
    depguard:
      rules:
        foundation:
          list-mode: lax
          files: ["**/internal/rpc/**", "**/internal/disk/**", "**/internal/clock/**", "**/internal/erasure/**", "**/internal/flow/**", "**/internal/topology/**", "**/internal/sigv4/**", "**/internal/httpserver/**", "!$test", "!**/*test/**"]
          deny: [{pkg: github.com/tyto-store/tyto/internal/, desc: imports must point to a lower layer}]
          allow:
            - github.com/tyto-store/tyto/internal/ascii
            - github.com/tyto-store/tyto/internal/socketio
            - github.com/tyto-store/tyto/internal/descriptors
            - github.com/tyto-store/tyto/internal/clock
            - github.com/tyto-store/tyto/internal/failpoint
            - github.com/tyto-store/tyto/internal/flow
            - github.com/tyto-store/tyto/internal/rpc
        storage:
          list-mode: lax
          files: ["**/internal/journal/**", "**/internal/extent/*.go", "**/internal/coherence/**", "**/internal/witness/**", "**/internal/encryption/**", "!$test", "!**/*test/**"]
          deny: [{pkg: github.com/tyto-store/tyto/internal/, desc: imports must point to a lower layer}]
          allow:
            - github.com/tyto-store/tyto/internal/erasure
            - github.com/tyto-store/tyto/internal/clock
            - github.com/tyto-store/tyto/internal/failpoint
            - github.com/tyto-store/tyto/internal/fifocache
            - github.com/tyto-store/tyto/internal/flow
            - github.com/tyto-store/tyto/internal/disk
            - github.com/tyto-store/tyto/internal/rpc
            - github.com/tyto-store/tyto/internal/topology
        extent-support:
          list-mode: lax
          files: ["**/internal/blockcache/**", "**/internal/extent/health/**", "!$test"]
          deny: [{pkg: github.com/tyto-store/tyto/internal/, desc: imports must point to a lower layer}]
          allow:
            - github.com/tyto-store/tyto/internal/failpoint
            - github.com/tyto-store/tyto/internal/flow
            - github.com/tyto-store/tyto/internal/rpc
            - github.com/tyto-store/tyto/internal/topology
            - github.com/tyto-store/tyto/internal/fifocache
            - github.com/tyto-store/tyto/internal/extent$
        extent-roles:
          list-mode: lax
          files: ["**/internal/extent/store/**", "**/internal/extent/writer/**", "**/internal/extent/reader/**", "**/internal/extent/encoder/**", "!$test"]
          deny: [{pkg: github.com/tyto-store/tyto/internal/, desc: imports must point to a lower layer}]
          allow:
            - github.com/tyto-store/tyto/internal/clock
            - github.com/tyto-store/tyto/internal/failpoint
            - github.com/tyto-store/tyto/internal/flow
            - github.com/tyto-store/tyto/internal/md5lanes
            - github.com/tyto-store/tyto/internal/encryption
            - github.com/tyto-store/tyto/internal/disk
            - github.com/tyto-store/tyto/internal/rpc
            - github.com/tyto-store/tyto/internal/topology
            - github.com/tyto-store/tyto/internal/extent$
            - github.com/tyto-store/tyto/internal/extent/health
            - github.com/tyto-store/tyto/internal/blockcache
        metadata:
          list-mode: lax
          files: ["**/internal/metadata/**", "!$test", "!**/*test/**"]
          deny: [{pkg: github.com/tyto-store/tyto/internal/, desc: imports must point to a lower layer}]
          allow:
            - github.com/tyto-store/tyto/internal/encryption
            - github.com/tyto-store/tyto/internal/clock
            - github.com/tyto-store/tyto/internal/failpoint
            - github.com/tyto-store/tyto/internal/flow
            - github.com/tyto-store/tyto/internal/disk
            - github.com/tyto-store/tyto/internal/rpc
            - github.com/tyto-store/tyto/internal/topology
            - github.com/tyto-store/tyto/internal/journal
            - github.com/tyto-store/tyto/internal/extent
            - github.com/tyto-store/tyto/internal/blockcache
            - github.com/tyto-store/tyto/internal/coherence
            - github.com/tyto-store/tyto/internal/witness
            - github.com/tyto-store/tyto/internal/metadata
        metadata-state:
          list-mode: lax
          files: ["**/internal/metadata/*.go", "**/internal/metadata/state/**", "**/internal/metadata/client/**", "!$test"]
          deny:
            - {pkg: github.com/tyto-store/tyto/internal/metadata/state, desc: only the server runs the state machine}
        metadata-roles:
          list-mode: lax
          files: ["**/internal/metadata/**", "!$test", "!**/*test/**"]
          deny:
            - {pkg: github.com/tyto-store/tyto/internal/metadata/client$, desc: clients and servers share only package metadata}
            - {pkg: github.com/tyto-store/tyto/internal/metadata/server, desc: clients and servers share only package metadata}
        metadata-client-parts:
          list-mode: lax
          files: ["**/internal/metadata/**", "!**/internal/metadata/client/*.go", "!**/internal/metadata/client/reclaim/**", "!$test", "!**/*test/**"]
          deny:
            - {pkg: github.com/tyto-store/tyto/internal/metadata/client/, desc: only the client composes its parts}
        access:
          list-mode: lax
          files: ["**/internal/access/**", "!$test"]
          deny: [{pkg: github.com/tyto-store/tyto/internal/, desc: imports must point to a lower layer}]
          allow:
            - github.com/tyto-store/tyto/internal/clock
            - github.com/tyto-store/tyto/internal/encryption
            - github.com/tyto-store/tyto/internal/failpoint
            - github.com/tyto-store/tyto/internal/topology
        services:
          list-mode: lax
          files: ["**/internal/object/**", "**/internal/control/**", "**/internal/repair/**", "**/internal/compaction/**", "**/internal/usage/**", "**/internal/loss/**", "!$test", "!**/*test/**"]
          deny: [{pkg: github.com/tyto-store/tyto/internal/, desc: imports must point to a lower layer}]
          allow:
            - github.com/tyto-store/tyto/internal/encryption
            - github.com/tyto-store/tyto/internal/ascii
            - github.com/tyto-store/tyto/internal/clock
            - github.com/tyto-store/tyto/internal/failpoint
            - github.com/tyto-store/tyto/internal/flow
            - github.com/tyto-store/tyto/internal/disk
            - github.com/tyto-store/tyto/internal/rpc
            - github.com/tyto-store/tyto/internal/topology
            - github.com/tyto-store/tyto/internal/journal
            - github.com/tyto-store/tyto/internal/extent
            - github.com/tyto-store/tyto/internal/blockcache
            - github.com/tyto-store/tyto/internal/coherence
            - github.com/tyto-store/tyto/internal/metadata$
            - github.com/tyto-store/tyto/internal/metadata/client
            - github.com/tyto-store/tyto/internal/metadata/keys
            - github.com/tyto-store/tyto/internal/metadata/routing
            - github.com/tyto-store/tyto/internal/metadata/writelog
            - github.com/tyto-store/tyto/internal/lifecycle
            - github.com/tyto-store/tyto/internal/repair/
            - github.com/tyto-store/tyto/internal/access
        journal-store:
          list-mode: lax
          files: ["**/internal/node/journalstore/**", "!$test"]
          deny: [{pkg: github.com/tyto-store/tyto/internal/, desc: imports must point to a lower layer}]
          allow:
            - github.com/tyto-store/tyto/internal/clock
            - github.com/tyto-store/tyto/internal/failpoint
            - github.com/tyto-store/tyto/internal/disk
            - github.com/tyto-store/tyto/internal/rpc
            - github.com/tyto-store/tyto/internal/topology
            - github.com/tyto-store/tyto/internal/journal
        s3:
          list-mode: lax
          files: ["**/internal/s3/**", "!$test", "!**/*test/**"]
          deny: [{pkg: github.com/tyto-store/tyto/internal/, desc: imports must point to a lower layer}]
          allow:
            - github.com/tyto-store/tyto/internal/encryption
            - github.com/tyto-store/tyto/internal/ascii
            - github.com/tyto-store/tyto/internal/descriptors
            - github.com/tyto-store/tyto/internal/clock
            - github.com/tyto-store/tyto/internal/failpoint
            - github.com/tyto-store/tyto/internal/flow
            - github.com/tyto-store/tyto/internal/topology
            - github.com/tyto-store/tyto/internal/cors
            - github.com/tyto-store/tyto/internal/lifecycle
            - github.com/tyto-store/tyto/internal/object
            - github.com/tyto-store/tyto/internal/sigv4
            - github.com/tyto-store/tyto/internal/httpserver
            - github.com/tyto-store/tyto/internal/access
            - github.com/tyto-store/tyto/internal/audit
            - github.com/tyto-store/tyto/internal/webidentity
        clients:
          list-mode: lax
          files: ["**/internal/workload/**", "**/internal/history/**", "**/internal/restore/**", "!$test", "!**/*test/**"]
          deny: [{pkg: github.com/tyto-store/tyto/internal/, desc: imports must point to a lower layer}]
          allow:
            - github.com/tyto-store/tyto/internal/clock
            - github.com/tyto-store/tyto/internal/flow
            - github.com/tyto-store/tyto/internal/history
            - github.com/tyto-store/tyto/internal/sigv4
