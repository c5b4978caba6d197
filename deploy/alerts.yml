# Example Prometheus alerts. docs/operations.md says what to do about each one.
# The thresholds are starting points: set them from a week of your own traffic.

groups:
  - name: larkwire-service
    rules:
      # It finds the edges by their metrics, so the scrape job can have any name.
      - alert: LarkwireEdgeDown
        expr: up == 0 and on (job, instance) last_over_time(larkwire_build_info[1d])
        for: 2m
        labels: { severity: ticket }
        annotations:
          summary: "{{ $labels.instance }} does not answer on its admin address"

      - alert: LarkwireErrors
        expr: |
          sum by (route) (rate(larkwire_responses_total{status="5xx"}[5m]))
            / sum by (route) (rate(larkwire_responses_total[5m])) > 0.02
        for: 5m
        labels: { severity: page }
        annotations:
          summary: "{{ $value | humanizePercentage }} of the responses on {{ $labels.route }} are errors"

      - alert: LarkwireSlowResponses
        expr: histogram_quantile(0.99, sum by (route, le) (rate(larkwire_response_head_seconds_bucket[5m]))) > 1
        for: 10m
        labels: { severity: ticket }
        annotations:
          summary: One request in a hundred on {{ $labels.route }} waits over a second for its response to begin

      - alert: LarkwireReloadFailed
        expr: larkwire_reload_failed == 1
        for: 5m
        labels: { severity: ticket }
        annotations:
          summary: "{{ $labels.instance }} has refused its new settings, and may not start again with them"

      - alert: LarkwireCertificateExpires
        expr: larkwire_certificate_expiry_timestamp_seconds - time() < 7 * 86400
        for: 15m
        labels: { severity: ticket }
        annotations:
          summary: A certificate of {{ $labels.instance }} expires in {{ $value | humanizeDuration }}

  - name: larkwire-headers
    rules:
      - alert: LarkwireTablePinned
        expr: |
          rate(larkwire_request_header_wire_bytes_total[5m]) / rate(larkwire_request_header_raw_bytes_total[5m]) > 0.25
          or rate(larkwire_refused_inserts_total[5m]) / rate(larkwire_requests_total[5m]) > 0.5
        for: 15m
        labels: { severity: ticket }
        annotations:
          summary: Header compression on {{ $labels.instance }} is falling back to literals

      - alert: LarkwireBlockedStreamsPileUp
        expr: larkwire_blocked_streams > 100 and larkwire_blocked_streams > larkwire_connections
        for: 5m
        labels: { severity: ticket }
        annotations:
          summary: More streams wait for table inserts on {{ $labels.instance }} than it has connections

      - alert: LarkwireAcknowledgementsStalled
        expr: larkwire_stalled_encoders > 10 and larkwire_stalled_encoders > 0.05 * larkwire_connections
        for: 5m
        labels: { severity: ticket }
        annotations:
          summary: Over 5% of the connections of {{ $labels.instance }} have stopped acknowledging headers

  - name: larkwire-payments
    rules:
      - alert: LarkwirePaymentsInDoubt
        expr: max(larkwire_payments_in_doubt) > 0
        for: 2m
        labels: { severity: page }
        annotations:
          summary: "{{ $value }} payments may have run and have no outcome on record"

      - alert: LarkwireLedgerDown
        expr: larkwire_ledger_up == 0
        for: 1m
        labels: { severity: page }
        annotations:
          summary: "{{ $labels.instance }} refuses payments for its ledger's sake, and its log says why"

      - alert: LarkwireLedgerClockStopped
        expr: max(larkwire_ledger_clock_lag_seconds and larkwire_ledger_up == 1) > 30
        for: 1m
        labels: { severity: page }
        annotations:
          summary: The ledger's clock stands still, so no key expires and no lost payment is found to be in doubt

      - alert: LarkwireLedgersDiffer
        expr: count(count by (id) (larkwire_ledger_info)) > 1
        for: 2m
        labels: { severity: page }
        annotations:
          summary: Edges use different ledgers, so retries between them cannot be deduplicated

  - name: larkwire-load
    rules:
      - alert: LarkwireRepairOverhead
        expr: rate(larkwire_repair_bytes_total[10m]) / rate(larkwire_sent_bytes_total[10m]) > 0.25
        for: 30m
        labels: { severity: ticket }
        annotations:
          summary: Repair is {{ $value | humanizePercentage }} of what {{ $labels.instance }} sends

      - alert: LarkwireSheddingLoad
        expr: |
          rate(larkwire_shed_bulk_total[5m]) > 0.01 * rate(larkwire_requests_total[5m])
          or rate(larkwire_shed_interactive_total[5m]) > 1
          or rate(larkwire_refused_connections_total[5m]) > 1
          or rate(larkwire_refusals_total{reason=~"edge_busy|backend_busy|route_busy"}[5m]) > 1
        for: 5m
        labels: { severity: page }
        annotations:
          summary: "{{ $labels.instance }} is turning requests away"

      - alert: LarkwirePoolUnknown
        expr: larkwire_pool_backends == 0 or larkwire_pool_lookups_failing > 0
        for: 2m
        labels: { severity: ticket }
        annotations:
          summary: "The pool {{ $labels.pool }} is empty, or its backends cannot be looked up"

      - alert: LarkwireBackendDown
        expr: larkwire_backend_up == 0
        for: 5m
        labels: { severity: ticket }
        annotations:
          summary: "{{ $labels.backend }} is out of the pool {{ $labels.pool }}"
