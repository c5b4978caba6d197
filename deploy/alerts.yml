# Example Prometheus alerts. docs/runbooks/alerts.md says what to do for each.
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
          description: >-
            An edge that answered within a day does so no longer. Phones move to others. Start it, or take it off
            Prometheus's targets.

      # With no edge left, no other alert would page.
      - alert: LarkwireManyEdgesDown
        expr: avg(up and on (job, instance) last_over_time(larkwire_build_info[1d])) < 0.8
        for: 1m
        labels: { severity: page }
        annotations:
          summary: Only {{ $value | humanizePercentage }} of the edges answer
          description: Look for a lost zone or a bad release, and watch `larkwire_lag_seconds` on the rest.

      - alert: LarkwireEdgeRestarts
        expr: changes(larkwire_start_timestamp_seconds[30m]) > 3
        labels: { severity: ticket }
        annotations:
          summary: "{{ $labels.instance }} has started {{ $value }} times in half an hour"
          description: If these were not releases, it crashes and is restarted between scrapes. Its log says why.

      - alert: LarkwireErrors
        expr: |
          sum by (route) (rate(larkwire_responses_total{status="5xx"}[5m]))
            / sum by (route) (rate(larkwire_responses_total[5m])) > 0.02
        for: 5m
        labels: { severity: page }
        annotations:
          summary: "{{ $value | humanizePercentage }} of the responses on {{ $labels.route }} are errors"
          description: >-
            Over 2% of a route's responses are 5xx. `larkwire_refusals_total` counts the edge's own. The rest are from
            backends.

      - alert: LarkwireSlowResponses
        expr: histogram_quantile(0.99, sum by (route, le) (rate(larkwire_response_head_seconds_bucket[5m]))) > 1
        for: 10m
        labels: { severity: ticket }
        annotations:
          summary: One request in a hundred on {{ $labels.route }} waits over a second for its response to begin
          description: >-
            A route's p99 from request head to response head is over a second. Look at its backends. Leave out routes
            with long polls or large uploads.

      # These three and LarkwireLedgerSlow need a request a second, since a share of a few says little.
      - alert: LarkwirePhonesWaitLong
        expr: |
          histogram_quantile(0.99, sum by (route, le) (rate(larkwire_response_delivered_seconds_bucket{class="interactive"}[5m]))) > 2.5
          and sum by (route) (rate(larkwire_response_delivered_seconds_count{class="interactive"}[5m])) > 1
        for: 10m
        labels: { severity: page }
        annotations:
          summary: One interactive request in a hundred on {{ $labels.route }} takes over 2.5 s to reach its phone
          description: >-
            If `larkwire_response_head_seconds` has risen too, look at the route's backends. If
            `larkwire_round_trip_seconds` has, look at the networks. Leave out routes with long polls or gRPC streams.

      - alert: LarkwireBulkWaitsLong
        expr: |
          histogram_quantile(0.9, sum by (route, le) (rate(larkwire_response_delivered_seconds_bucket{class="bulk"}[5m]))) > 5
          and sum by (route) (rate(larkwire_response_delivered_seconds_count{class="bulk"}[5m])) > 1
        for: 10m
        labels: { severity: ticket }
        annotations:
          summary: One bulk request in ten on {{ $labels.route }} takes over 5 s to reach its phone
          description: >-
            Look for larger responses, a slow origin or a slower network. With `metrics_header` set, the dashboard shows
            whether one release of the app is the cause. Leave out routes with large downloads.

      - alert: LarkwireResponsesUndelivered
        expr: |
          sum by (route) (rate(larkwire_responses_undelivered_total{class="interactive"}[5m]))
            > 0.05 * sum by (route) (rate(larkwire_response_delivered_seconds_count{class="interactive"}[5m]))
          and sum by (route) (rate(larkwire_responses_undelivered_total{class="interactive"}[5m])) > 1
        for: 10m
        labels: { severity: ticket }
        annotations:
          summary: Phones give up or lose {{ $value | humanize }} interactive requests a second on {{ $labels.route }}
          description: >-
            The histograms leave these requests out, so phones wait longer than they show. The access log's `end` says how
            each ended. Leave out routes whose requests the app cancels by design, such as a search box.

      - alert: LarkwireReloadFailed
        expr: larkwire_reload_failed == 1
        for: 5m
        labels: { severity: ticket }
        annotations:
          summary: "{{ $labels.instance }} has refused its new settings, and may not start again with them"
          description: >-
            A reload or take-over failed, or its certificates' files cannot be used, so it runs as before. The log says what
            is wrong. Mend that, and reload.

      - alert: LarkwireCertificateExpires
        expr: larkwire_certificate_expiry_timestamp_seconds - time() < 7 * 86400
        for: 15m
        labels: { severity: ticket }
        annotations:
          summary: A certificate of {{ $labels.instance }} expires in {{ $value | humanizeDuration }}
          description: >-
            A certificate in one of its chains has under a week left. Renew it.

      - alert: LarkwirePurgeListUnread
        expr: larkwire_purge_list_failing == 1 or larkwire_purge_list_age_seconds > 30
        for: 1m
        labels: { severity: ticket }
        annotations:
          summary: "{{ $labels.instance }} cannot read the purge list, or the list has a bad line"
          description: The edge goes on serving hits, which may have been purged. Its log has the cause.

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
          description: >-
            Headers go as literals, because every table entry is in use or the table is too small. Requests are larger,
            and none waits. Look for an app release with more or larger headers. Raise `encoder_table_bytes` and
            `flood_table_bytes` in the client, and `table_bytes` here to match.

      - alert: LarkwireBlockedStreamsPileUp
        expr: larkwire_blocked_streams > 100 and larkwire_blocked_streams > larkwire_connections
        for: 5m
        labels: { severity: ticket }
        annotations:
          summary: More streams wait for table inserts on {{ $labels.instance }} than it has connections
          description: >-
            Many requests wait for lost table inserts. Memory stays within its bound. Compare with packet loss. Lower
            `blocked_streams` to trade bytes for waiting.

      - alert: LarkwireAcknowledgementsStalled
        expr: larkwire_stalled_encoders > 10 and larkwire_stalled_encoders > 0.05 * larkwire_connections
        for: 5m
        labels: { severity: ticket }
        annotations:
          summary: Over 5% of the connections of {{ $labels.instance }} have stopped acknowledging headers
          description: >-
            Phones have stopped acknowledging header blocks. Their responses go as literals, and none waits. Look for a
            carrier's outage, or a client that does not write its decoder stream.

  - name: larkwire-payments
    rules:
      - alert: LarkwirePaymentsInDoubt
        expr: max(larkwire_payments_in_doubt) > 0
        for: 2m
        labels: { severity: page }
        annotations:
          summary: "{{ $value }} payments may have run and have no outcome on record"
          description: >-
            An edge or a backend failed between a claim and its stored response. As user `larkwire`, run `larkwire
            ledger list --ledger /var/lib/larkwire/ledger.db`, or give your PostgreSQL URL. Then settle each key
            (docs/runbooks/doubts.md).

      - alert: LarkwireVoidsBarred
        expr: max by (route) (larkwire_voids_barred) == 1
        labels: { severity: page }
        annotations:
          summary: "A payment on {{ $labels.route }} succeeded with no larkwire-result, so no edge believes its voids"
          description: >-
            A handler keeps no row of its attempts, and payments with no result stay in doubt. Mend it, resolve its
            open claims, and run `larkwire ledger voids --allow {{ $labels.route }}` (docs/runbooks/doubts.md).

      - alert: LarkwireSettlePathIgnored
        expr: max by (route) (larkwire_settle_path_ignored) == 1
        for: 10m
        labels: { severity: ticket }
        annotations:
          summary: "Doubts on {{ $labels.route }} wait for an operator, although it has a settle_path"
          description: The ledger is in format 2. Run `larkwire ledger migrate` once every edge has been upgraded.

      - alert: LarkwireLedgerDown
        expr: larkwire_ledger_up == 0
        for: 1m
        labels: { severity: page }
        annotations:
          summary: "{{ $labels.instance }} refuses payments for its ledger's sake, and its log says why"
          description: >-
            The edge refuses some or all payments for its ledger's sake: a shard is down, the ledger awaits `init` or
            `migrate`, commits were lost, or a route disagrees with it. All else goes on. The edge's warning names the
            cause. Edges resume by themselves once it is gone.

      - alert: LarkwireLedgerSlow
        expr: |
          histogram_quantile(0.99, sum by (step, le) (rate(larkwire_ledger_seconds_bucket[5m]))) > 0.5
          and sum by (step) (rate(larkwire_ledger_seconds_count[5m])) > 1
        for: 10m
        labels: { severity: ticket }
        annotations:
          summary: One {{ $labels.step }} in a hundred takes the ledger over half a second
          description: >-
            Each payment waits for one claim and one store. Look at the ledger's disks and standbys, and for a shard that
            is led from another region.

      - alert: LarkwireLedgerClockStopped
        expr: max(larkwire_ledger_clock_lag_seconds and larkwire_ledger_up == 1) > 30
        for: 1m
        labels: { severity: page }
        annotations:
          summary: The ledger's clock stands still, so no key expires and no lost payment is found to be in doubt
          description: >-
            No key expires, and a lost edge's payments stay `running`. Find what locks or refuses updates of
            `larkwire.ledger`. The edge's log has any error.

      - alert: LarkwireLedgersDiffer
        expr: count(count by (id) (larkwire_ledger_info)) > 1
        for: 2m
        labels: { severity: page }
        annotations:
          summary: Edges use different ledgers, so retries between them cannot be deduplicated
          description: >-
            Edges are on separate ledgers. Larkwire's client is refused a retry across them, but another client could be
            charged twice. Point all edges at one.

  - name: larkwire-load
    rules:
      - alert: LarkwireRepairOverhead
        expr: rate(larkwire_repair_bytes_total[10m]) / rate(larkwire_sent_bytes_total[10m]) > 0.25
        for: 30m
        labels: { severity: ticket }
        annotations:
          summary: Repair is {{ $value | humanizePercentage }} of what {{ $labels.instance }} sends
          description: >-
            Copies of urgent packets are a large share of what is sent. Compare with packet loss. `standard = true`
            turns them off.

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
          description: >-
            Requests are turned away unprocessed, tiles first. Add edges if `larkwire_lag_seconds` or memory is high, or
            backends if the reason is `backend_busy` or `route_busy`. Otherwise single phones may be filling their
            `connection_memory` (docs/reference/edge.md).

      # A ration comes and goes within seconds, so this asks whether there was one for most of the time.
      - alert: LarkwireLastingRation
        expr: |
          quantile_over_time(0.5, larkwire_bulk_held_back_ratio[5m]) > 0
          or quantile_over_time(0.5, larkwire_held_back_ratio[5m]) > 0
        for: 2m
        labels: { severity: page }
        annotations:
          summary: "{{ $labels.instance }} has had its phones hold back requests for most of five minutes"
          description: >-
            The edge is short of CPU. A request that a phone holds back is not refused, and its wait there is in no
            histogram, so nothing else may show this. Add edges or cores.

      - alert: LarkwirePoolUnknown
        expr: larkwire_pool_backends == 0 or larkwire_pool_lookups_failing > 0
        for: 2m
        labels: { severity: ticket }
        annotations:
          summary: "The pool {{ $labels.pool }} is empty, or its backends cannot be looked up"
          description: >-
            A pool is empty, or its names or file cannot be read. The log has the cause. The backends last found stay in
            use.

      - alert: LarkwireKeysUnknown
        expr: larkwire_jwks_failing > 0
        for: 5m
        labels: { severity: ticket }
        annotations:
          summary: "{{ $labels.instance }} cannot read the keys that verify tokens"
          description: >-
            A route's `jwks` cannot be read, or has no usable key. The log has the cause. The last good keys stay in use, so
            the issuer's next key will fail, and an edge that restarts will take no token.

      - alert: LarkwireBackendDown
        expr: larkwire_backend_up == 0
        for: 5m
        labels: { severity: ticket }
        annotations:
          summary: "{{ $labels.backend }} is out of the pool {{ $labels.pool }}"
          description: >-
            A backend has left its pool. The log has the cause. It returns by itself.
