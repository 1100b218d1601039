# Run with `promtool test rules`. Each series is acceptable for two minutes, and faulty after them.
rule_files: [alerts.yml]
evaluation_interval: 5s
tests:
  - interval: 5s
    input_series:
      - series: tollbridge_alarm{instance="a",kind="origin_down",server="c:7400",severity="critical"}
        values: _x25 1x48
      - series: tollbridge_alarm{instance="b",kind="origin_down",server="c:7400",severity="critical"}
        values: _x25 1x48
      - series: tollbridge_build_info{instance="a",role="publisher"}
        values: 1x72
      - series: tollbridge_phase{instance="a",phase="live"}
        values: 1x72
      - series: tollbridge_build_info{instance="b",role="publisher"}
        values: 1x72
      - series: tollbridge_phase{instance="b",phase="live"}
        values: _x25 1x48
      - series: tollbridge_build_info{instance="c",role="origin"}
        values: 1x72
      - series: tollbridge_phase{instance="c",phase="live"}
        values: 1x72
      - series: up{job="tollbridge",instance="a"}
        values: 1x24 0x48
      - series: tollbridge_loop_busy_seconds_total{instance="a"}
        values: 0+3x24 77+5x48
      - series: tollbridge_refused_handshakes_total{instance="a"}
        values: 0 50x23 60+10x48
      - series: tollbridge_encoder_load_ratio{instance="a"}
        values: 0.8x23 0.95x49
      - series: tollbridge_encoder_repeated_pictures_total{cause="encoder",instance="a"}
        values: 0x12 3x11 8+5x48
      - series: tollbridge_encoder_repeated_pictures_total{cause="input",instance="a"}
        values: 0+5x24 145+25x48
      - series: tollbridge_ingest_lost_packets_total{instance="a"}
        values: 0x12 4x11 5+1x48
      - series: tollbridge_ingest_audio_level_dbfs{instance="a"}
        values: -20x22 -96x50
      - series: up{job="tollbridge",instance="d",stream="ended"}
        values: 0x72
      - series: tollbridge_phase{instance="e",phase="ended",stream="ended"}
        values: 1x72
    promql_expr_test:
      - expr: count_over_time(ALERTS{alertstate="firing"}[2m])
        eval_time: 2m
        exp_samples: []
    alert_rule_test:
      - alertname: TollbridgeAlarm
        eval_time: 5m
        exp_alerts:
          - exp_labels: { kind: origin_down, server: "c:7400", severity: critical }
            exp_annotations: { summary: "origin_down at c:7400" }
      - alertname: TollbridgeSeveralLivePublishers
        eval_time: 5m
        exp_alerts:
          - exp_labels: { severity: critical }
            exp_annotations: { summary: Several publishers sign. The network is split. }
      - alertname: TollbridgeNodeDown
        eval_time: 5m
        exp_alerts:
          - exp_labels: { instance: a, job: tollbridge, severity: critical }
            exp_annotations: { summary: Prometheus cannot scrape this node. }
      - alertname: TollbridgeOriginOverloaded
        eval_time: 5m
        exp_alerts:
          - exp_labels: { instance: a, severity: warning }
            exp_annotations: { summary: The event loop is near its limit. Add origins. }
      - alertname: TollbridgeJoinsDelayed
        eval_time: 5m
        exp_alerts:
          - exp_labels: { instance: a, severity: warning }
            exp_annotations:
              { summary: The origin keeps refusing handshakes. Add cores or origins. }
      - alertname: TollbridgeEncoderOverloaded
        eval_time: 5m
        exp_alerts:
          - exp_labels: { instance: a, severity: warning }
            exp_annotations: { summary: The encoder needs nearly all of real time. }
      - alertname: TollbridgeEncoderRepeatsPictures
        eval_time: 5m
        exp_alerts:
          - exp_labels: { instance: a, cause: encoder, severity: warning }
            exp_annotations: { summary: The encoder is late and repeats pictures. }
      - alertname: TollbridgeInputLacksPictures
        eval_time: 5m
        exp_alerts:
          - exp_labels: { instance: a, cause: input, severity: warning }
            exp_annotations: { summary: The feed delivers too few pictures. }
      - alertname: TollbridgeInputLoss
        eval_time: 5m
        exp_alerts:
          - exp_labels: { instance: a, severity: warning }
            exp_annotations: { summary: The feed keeps losing packets. }
      - alertname: TollbridgeAudioSilent
        eval_time: 5m
        exp_alerts:
          - exp_labels: { instance: a, severity: warning }
            exp_annotations: { summary: The sound is below -60 dBFS. }
  - name: one node's state neither raises nor suppresses an alert for the others
    interval: 5s
    input_series:
      - series: tollbridge_alarm{instance="a",stream="partitioned",kind="no_feed"}
        values: 1x24
      - series: tollbridge_phase{instance="b",stream="partitioned",phase="live"}
        values: 1x24
      - series: tollbridge_build_info{instance="b",stream="partitioned",role="origin"}
        values: 1x24
      - series: tollbridge_phase{instance="c",stream="partitioned",phase="ended"}
        values: 1x24
      - series: up{job="tollbridge",instance="d",stream="partitioned"}
        values: 0x24
      - series: tollbridge_alarm{instance="e",stream="stalled",kind="no_feed"}
        values: 1x24
      - series: tollbridge_end_number{instance="e",stream="stalled"}
        values: 1x24
      - series: up{job="tollbridge",instance="f",stream="stalled"}
        values: 0x24
      - series: tollbridge_end_number{instance="g",stream="restarted"}
        values: 1x24
      - series: up{job="tollbridge",instance="h",stream="restarted"}
        values: 0x24
    promql_expr_test:
      - expr: count by (alertname, stream) (ALERTS{alertstate="firing"})
        eval_time: 1m
        exp_samples:
          - { labels: '{alertname="TollbridgeAlarm",stream="stalled"}', value: 1 }
          - { labels: '{alertname="TollbridgeNodeDown",stream="partitioned"}', value: 1 }
          - { labels: '{alertname="TollbridgeNodeDown",stream="stalled"}', value: 1 }

  - name: The end of an earlier broadcast does not suppress the alert after the origins restart
    interval: 5s
    input_series:
      - series: tollbridge_end_number{instance="a",stream="second"}
        values: 1x24
      - series: tollbridge_phase{instance="a",stream="second",phase="live"}
        values: 1x3 stale
      - series: up{job="tollbridge",instance="b",stream="second"}
        values: 1x3 0x20
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 1m
        exp_samples:
          - { labels: '{alertname="TollbridgeNodeDown"}', value: 1 }

  - name: An end that no scrape saw suppresses the alert after the origins restart
    interval: 5s
    input_series:
      - series: tollbridge_end_number{instance="a"}
        values: 1x3 2x20
      - series: tollbridge_phase{instance="a",phase="live"}
        values: 1x3 stale
      - series: up{job="tollbridge",instance="b"}
        values: 1x3 0x20
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 90s
        exp_samples: []

  - name: A dead publisher of the next broadcast ends the suppression
    interval: 5s
    input_series:
      - series: tollbridge_phase{instance="a",phase="ended"}
        values: 1x24
      - series: tollbridge_alarm{instance="a",kind="publisher_down"}
        values: 1x24
      - series: up{job="tollbridge",instance="b"}
        values: 0x24
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 90s
        exp_samples:
          - { labels: '{alertname="TollbridgeAlarm"}', value: 1 }
          - { labels: '{alertname="TollbridgeNodeDown"}', value: 1 }

  - name: An isolated standby reports no running origin as down
    interval: 5s
    input_series:
      - series: tollbridge_phase{instance="a",phase="unreachable"}
        values: 1x24
      - series: tollbridge_alarm{instance="a",kind="origin_down",server="b"}
        values: 1x24
      - series: tollbridge_phase{instance="c",phase="live"}
        values: 1x24
      - series: tollbridge_build_info{instance="c",role="publisher"}
        values: 1x24
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 90s
        exp_samples: []

  - name: A slate needs neither new pictures nor sound
    interval: 5s
    input_series:
      - series: tollbridge_feed_priority{instance="a"}
        values: 0x24
      - series: tollbridge_ingest_audio_level_dbfs{instance="a"}
        values: -96x24
      - series: tollbridge_encoder_repeated_pictures_total{cause="input",instance="a"}
        values: 0+100x24
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 90s
        exp_samples: []
