# For `promtool test rules`. Each fault lasts on the route or edge `bad`. On `blip` it is short, and `quiet` has few requests.

rule_files: [../../../../deploy/alerts.yml]

tests:
  - interval: 1m
    input_series:
      - { series: 'larkwire_response_delivered_seconds_bucket{route="bad", class="interactive", le="2.5"}', values: 0+900x20 }
      - { series: 'larkwire_response_delivered_seconds_bucket{route="bad", class="interactive", le="5"}', values: 0+1000x20 }
      - { series: 'larkwire_response_delivered_seconds_bucket{route="bad", class="interactive", le="+Inf"}', values: 0+1000x20 }
      - { series: 'larkwire_response_delivered_seconds_count{route="bad", class="interactive"}', values: 0+1000x20 }
      - { series: 'larkwire_response_delivered_seconds_bucket{route="quiet", class="interactive", le="5"}', values: 0x20 }
      - { series: 'larkwire_response_delivered_seconds_bucket{route="quiet", class="interactive", le="+Inf"}', values: 0+2x20 }
      - { series: 'larkwire_response_delivered_seconds_count{route="quiet", class="interactive"}', values: 0+2x20 }
      - { series: 'larkwire_response_delivered_seconds_bucket{route="bad", class="bulk", le="5"}', values: 0+500x20 }
      - { series: 'larkwire_response_delivered_seconds_bucket{route="bad", class="bulk", le="25"}', values: 0+1000x20 }
      - { series: 'larkwire_response_delivered_seconds_bucket{route="bad", class="bulk", le="+Inf"}', values: 0+1000x20 }
      - { series: 'larkwire_response_delivered_seconds_count{route="bad", class="bulk"}', values: 0+1000x20 }
      - { series: 'larkwire_responses_undelivered_total{route="bad", class="interactive"}', values: 0+100x20 }
      - { series: 'larkwire_responses_undelivered_total{route="quiet", class="interactive"}', values: 0+1x20 }
      - { series: 'larkwire_ledger_seconds_bucket{step="claim", le="0.5"}', values: 0+1000x20 }
      - { series: 'larkwire_ledger_seconds_bucket{step="claim", le="+Inf"}', values: 0+1000x20 }
      - { series: 'larkwire_ledger_seconds_count{step="claim"}', values: 0+1000x20 }
      - { series: 'larkwire_ledger_seconds_bucket{step="store", le="0.5"}', values: 0+950x20 }
      - { series: 'larkwire_ledger_seconds_bucket{step="store", le="1"}', values: 0+1000x20 }
      - { series: 'larkwire_ledger_seconds_bucket{step="store", le="+Inf"}', values: 0+1000x20 }
      - { series: 'larkwire_ledger_seconds_count{step="store"}', values: 0+1000x20 }
      - { series: 'larkwire_bulk_held_back_ratio{instance="bad"}', values: 0x10 0.4 0.2 0 0.3 0.5 0.1 0 0.2 0.3 0.4 }
      - { series: 'larkwire_bulk_held_back_ratio{instance="blip"}', values: 0x16 0.9 0.9 0 0 }
    promql_expr_test:
      - expr: count by (alertname, route, step, instance) (ALERTS{alertstate="firing"})
        eval_time: 20m
        exp_samples:
          - { labels: '{alertname="LarkwirePhonesWaitLong", route="bad"}', value: 1 }
          - { labels: '{alertname="LarkwireBulkWaitsLong", route="bad"}', value: 1 }
          - { labels: '{alertname="LarkwireResponsesUndelivered", route="bad"}', value: 1 }
          - { labels: '{alertname="LarkwireLedgerSlow", step="store"}', value: 1 }
          - { labels: '{alertname="LarkwireLastingRation", instance="bad"}', value: 1 }
