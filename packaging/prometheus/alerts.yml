# Prometheus alert rules for origins and publishers. They assume a job named "tollbridge" with a
# scrape interval of at most 15 s. With several streams, give each target a "stream" label.
groups:
  - name: tollbridge
    interval: 5s
    rules:
      # Every server reports the dashboard's alarms, which it has debounced already. An isolated
      # server also reports no_feed, which is false for the stream while an origin receives chunks.
      # An isolated publisher cannot judge the origins, and one that reaches any of them can.
      - alert: TollbridgeAlarm
        expr: >-
          max by (stream, kind, server, severity) (
            tollbridge_alarm{kind!="no_feed"} unless (
              tollbridge_alarm{kind="origin_down"}
              and on (instance) tollbridge_phase{phase="unreachable"}
              and on (stream) (
                tollbridge_phase{phase!="unreachable"} and on (instance) tollbridge_build_info{role="publisher"}
              )
            )
            or tollbridge_alarm{kind="no_feed"} unless on (stream) (
              tollbridge_phase{phase="live"} and on (instance) tollbridge_build_info{role="origin"}
            )
          )
        annotations:
          summary: "{{ $labels.kind }}{{ with $labels.server }} at {{ . }}{{ end }}"

      - alert: TollbridgeSeveralLivePublishers
        expr: >-
          count by (stream) (
            tollbridge_phase{phase="live"} and on (instance) tollbridge_build_info{role="publisher"}
          ) > 1
        for: 30s
        labels: { severity: critical }
        annotations: { summary: Several publishers sign. The network is split. }

      # Publishers exit at the end of a broadcast. An origin that the next one misses stays ended.
      # The stored end of a restarted origin counts unless a broadcast has been live since.
      - alert: TollbridgeNodeDown
        expr: >-
          up{job="tollbridge"} == 0 unless on (stream) (
            (
              tollbridge_phase{phase="ended"}
              or max by (stream) (tollbridge_end_number > 0) unless (
                max by (stream) (tollbridge_end_number) <= last_over_time((
                  max by (stream) (tollbridge_end_number) and on (stream) tollbridge_phase{phase="live"}
                  or 0 * max by (stream) (tollbridge_phase{phase="ended"})
                )[6h:5s])
              )
            )
            unless on (stream) tollbridge_phase{phase=~"waiting|live|standby|stalled"}
            unless on (stream) tollbridge_alarm{kind=~"no_feed|publisher_down"}
          )
        for: 15s
        labels: { severity: critical }
        annotations: { summary: Prometheus cannot scrape this node. }

      - alert: TollbridgeOriginOverloaded
        expr: rate(tollbridge_loop_busy_seconds_total[1m]) > 0.75
        for: 30s
        labels: { severity: warning }
        annotations: { summary: The event loop is near its limit. Add origins. }

      - alert: TollbridgeJoinsDelayed
        expr: rate(tollbridge_refused_handshakes_total[30s]) > 0
        for: 2m
        labels: { severity: warning }
        annotations: { summary: The origin keeps refusing handshakes. Add cores or origins. }

      - alert: TollbridgeEncoderOverloaded
        expr: tollbridge_encoder_load_ratio > 0.9
        for: 15s
        labels: { severity: warning }
        annotations: { summary: The encoder needs nearly all of real time. }

      - alert: TollbridgeEncoderRepeatsPictures
        expr: rate(tollbridge_encoder_repeated_pictures_total{cause="encoder"}[30s]) > 0.5
        for: 15s
        labels: { severity: warning }
        annotations: { summary: The encoder is late and repeats pictures. }

      # A slate, which has priority 0, may be one silent picture.
      - alert: TollbridgeInputLacksPictures
        expr: >-
          rate(tollbridge_encoder_repeated_pictures_total{cause="input"}[30s]) > 2.5
          unless on (instance) tollbridge_feed_priority == 0
        for: 15s
        labels: { severity: warning }
        annotations: { summary: The feed delivers too few pictures. }

      - alert: TollbridgeInputLoss
        expr: rate(tollbridge_ingest_lost_packets_total[30s]) > 0
        for: 45s
        labels: { severity: warning }
        annotations: { summary: The feed keeps losing packets. }

      - alert: TollbridgeAudioSilent
        expr: tollbridge_ingest_audio_level_dbfs < -60 unless on (instance) tollbridge_feed_priority == 0
        for: 30s
        labels: { severity: warning }
        annotations: { summary: The sound is below -60 dBFS. }
