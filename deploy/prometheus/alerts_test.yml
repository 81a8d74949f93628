# Each test has an instance that must raise the alert and one that must not.
rule_files:
  - alerts.yml

tests:
  - interval: 1m
    input_series:
      - {series: 'up{job="tuvalo",instance="faulty"}', values: '0+0x40'}
      - {series: 'up{job="tuvalo",instance="healthy"}', values: '1x40'}
    alert_rule_test:
      - alertname: TuvaloNodeDown
        eval_time: 30m
        exp_alerts:
          - exp_labels: {instance: faulty, job: tuvalo, severity: warning}
            exp_annotations:
              summary: The node does not answer scrapes.

  - interval: 1m
    input_series:
      - {series: 'tuvalo_node_ready{instance="faulty"}', values: '0+0x40'}
      - {series: 'tuvalo_node_ready{instance="healthy"}', values: '1x27 0+0x12'}
    alert_rule_test:
      - alertname: TuvaloNodeNotReady
        eval_time: 30m
        exp_alerts:
          - exp_labels: {instance: faulty, severity: warning}
            exp_annotations:
              summary: The node takes no new work. Its /readyz says why.

  - interval: 1m
    input_series:
      - {series: 'tuvalo_node_reaches_coordinator{instance="faulty"}', values: '0+0x40'}
      - {series: 'tuvalo_node_reaches_coordinator{instance="healthy"}', values: '1x29 0+0x10'}
    alert_rule_test:
      - alertname: TuvaloNodeReachesNoCoordinator
        eval_time: 30m
        exp_alerts:
          - exp_labels: {instance: faulty, severity: warning}
            exp_annotations:
              summary: No coordinator accepts this node's heartbeats, so it gets no new work. Check its network, or stop it.

  - interval: 1m
    input_series:
      - {series: 'tuvalo_certificate_expiry_timestamp_seconds{instance="faulty"}', values: '864000x40'}
      - {series: 'tuvalo_certificate_expiry_timestamp_seconds{instance="healthy"}', values: '2592000x40'}
    alert_rule_test:
      - alertname: TuvaloCertificateExpiresSoon
        eval_time: 30m
        exp_alerts:
          - exp_labels: {instance: faulty, severity: warning}
            exp_annotations:
              summary: A certificate expires within 14 days. Renew it.

  - interval: 1m
    input_series:
      - {series: 'tuvalo_coordinator_has_quorum{instance="faulty"}', values: '0+0x40'}
      - {series: 'tuvalo_coordinator_has_quorum{instance="healthy"}', values: '1x40'}
    alert_rule_test:
      - alertname: TuvaloCoordinatorQuorumLost
        eval_time: 30m
        exp_alerts:
          - exp_labels: {instance: faulty, severity: critical}
            exp_annotations:
              summary: The coordinator has no quorum, so it cannot start matches.

  - interval: 1m
    input_series:
      - {series: 'tuvalo_fanout_utilization_ratio{resource="cpu",instance="faulty"}', values: '0.9x40'}
      - {series: 'tuvalo_fanout_utilization_ratio{resource="cpu",instance="healthy"}', values: '0.7x40'}
    alert_rule_test:
      - alertname: TuvaloFailoverHeadroomLow
        eval_time: 30m
        exp_alerts:
          - exp_labels: {instance: faulty, severity: warning}
            exp_annotations:
              summary: The node has little capacity for a failed node's subscribers. Add nodes.

  - interval: 1m
    input_series:
      - {series: 'tuvalo_fanout_refusals_total{resource="cpu",instance="faulty"}', values: '0+60x40'}
      - {series: 'tuvalo_fanout_refusals_total{resource="cpu",instance="healthy"}', values: '0+0x28 500x11'}
    alert_rule_test:
      - alertname: TuvaloSubscribersRefused
        eval_time: 30m
        exp_alerts:
          - exp_labels: {instance: faulty, severity: warning}
            exp_annotations:
              summary: The node keeps refusing subscribers because a resource is exhausted.

  - interval: 1m
    input_series:
      - {series: 'tuvalo_fanout_frame_age_seconds_bucket{class="live",le="0.4",instance="faulty"}', values: '0+50x40'}
      - {series: 'tuvalo_fanout_frame_age_seconds_bucket{class="live",le="0.4",instance="healthy"}', values: '0+100x40'}
      - {series: 'tuvalo_fanout_frame_age_seconds_bucket{class="live",le="0.8",instance="faulty"}', values: '0+100x40'}
      - {series: 'tuvalo_fanout_frame_age_seconds_bucket{class="live",le="0.8",instance="healthy"}', values: '0+100x40'}
      - {series: 'tuvalo_fanout_frame_age_seconds_bucket{class="live",le="+Inf",instance="faulty"}', values: '0+100x40'}
      - {series: 'tuvalo_fanout_frame_age_seconds_bucket{class="live",le="+Inf",instance="healthy"}', values: '0+100x40'}
    alert_rule_test:
      - alertname: TuvaloFrameAgeHigh
        eval_time: 30m
        exp_alerts:
          - exp_labels: {instance: faulty, severity: warning}
            exp_annotations:
              summary: Frames for fast viewers leave the relay over 500 ms old at the 99th percentile.

  - interval: 1m
    input_series:
      - {series: 'tuvalo_fanout_saturations_total{instance="faulty"}', values: '0+1x40'}
      - {series: 'tuvalo_fanout_saturations_total{instance="healthy"}', values: '0x25 1x15'}
    alert_rule_test:
      - alertname: TuvaloRelaySaturated
        eval_time: 30m
        exp_alerts:
          - exp_labels: {instance: faulty, severity: warning}
            exp_annotations:
              summary: The relay repeatedly sheds viewers. Check the relay's network and host.

  - interval: 1m
    input_series:
      - {series: 'tuvalo_relay_starved_matches{instance="faulty"}', values: '3x40'}
      - {series: 'tuvalo_relay_starved_matches{instance="healthy"}', values: '0+0x40'}
    alert_rule_test:
      - alertname: TuvaloRelayStarved
        eval_time: 30m
        exp_alerts:
          - exp_labels: {instance: faulty, severity: warning}
            exp_annotations:
              summary: No parent delivers the whole stream of some matches. Check the relay's inbound link.

  - interval: 1m
    input_series:
      - {series: 'tuvalo_replicator_unsaved_bytes{instance="faulty"}', values: '90000x40'}
      - {series: 'tuvalo_replicator_unsaved_bytes{instance="healthy"}', values: '90000x40'}
      - {series: 'tuvalo_replicator_saved_frames_total{instance="faulty"}', values: '1800x40'}
      - {series: 'tuvalo_replicator_saved_frames_total{instance="healthy"}', values: '0+1800x40'}
    alert_rule_test:
      - alertname: TuvaloSavingStopped
        eval_time: 30m
        exp_alerts:
          - exp_labels: {instance: faulty, severity: critical}
            exp_annotations:
              summary: The origin holds unsaved frames and saves none. Check the archive nodes.

  - interval: 1m
    input_series:
      - {series: 'tuvalo_coordinator_slow_node_unsaved_seconds{instance="a",slow_node="faulty"}', values: '0x28 4.5 4.5 0x10'}
      - {series: 'tuvalo_coordinator_slow_node_unsaved_seconds{instance="b",slow_node="faulty"}', values: '0x28 3 3 0x10'}
      - {series: 'tuvalo_coordinator_slow_node_unsaved_seconds{instance="a",slow_node="healthy"}', values: '0x29 1.2 0x10'}
    alert_rule_test:
      - alertname: TuvaloNodeSavesSlowly
        eval_time: 35m
        exp_alerts:
          - exp_labels: {slow_node: faulty, severity: warning}
            exp_annotations:
              summary: faulty saves slowly, and its oldest unsaved frame was 4.5s old. Check its network and disk.

  - interval: 1m
    input_series:
      - {series: 'process_start_time_seconds{job="tuvalo", instance="faulty"}', values: '0x10 600x5 900x5 1200x20'}
      - {series: 'process_start_time_seconds{job="tuvalo", instance="healthy"}', values: '0x20 1200x20'}
    alert_rule_test:
      - alertname: TuvaloNodeRestarts
        eval_time: 35m
        exp_alerts:
          - exp_labels: {job: tuvalo, instance: faulty, severity: warning}
            exp_annotations:
              summary: The node has restarted at least three times in 30 minutes. Read its log.

  - interval: 1m
    input_series:
      - {series: 'tuvalo_node_stalling{instance="faulty"}', values: '0x28 1x10'}
      - {series: 'tuvalo_node_stalling{instance="healthy"}', values: '0x33 1 1 0x10'}
    alert_rule_test:
      - alertname: TuvaloHostStalls
        eval_time: 35m
        exp_alerts:
          - exp_labels: {instance: faulty, severity: warning}
            exp_annotations:
              summary: The host keeps withholding CPU time from this node. Move the node to another host.

  - interval: 1m
    input_series:
      - {series: 'tuvalo_replicator_oldest_unsaved_seconds{instance="faulty"}', values: '0x28 15 75'}
      - {series: 'tuvalo_replicator_oldest_unsaved_seconds{instance="healthy"}', values: '0.1x29 8'}
    alert_rule_test:
      - alertname: TuvaloSavingLags
        eval_time: 30m
        exp_alerts:
          - exp_labels: {instance: faulty, severity: critical}
            exp_annotations:
              summary: The oldest unsaved frame on faulty is 1m 15s old. Full buffers leave gaps.

  - interval: 1m
    input_series:
      - {series: 'tuvalo_replicator_dropped_frames_total{instance="faulty"}', values: '0+0x25 30x14'}
      - {series: 'tuvalo_replicator_dropped_frames_total{instance="healthy"}', values: '30x40'}
    alert_rule_test:
      - alertname: TuvaloFramesNotSaved
        eval_time: 30m
        exp_alerts:
          - exp_labels: {instance: faulty, severity: critical}
            exp_annotations:
              summary: The origin discarded unsaved frames, so a recording has a gap.

  - interval: 1m
    input_series:
      - {series: 'tuvalo_archive_free_bytes{instance="faulty"}', values: '1200000-1000x40'}
      - {series: 'tuvalo_archive_free_bytes{instance="healthy"}', values: '1800000-1000x40'}
    alert_rule_test:
      - alertname: TuvaloArchiveDiskFullSoon
        eval_time: 30m
        exp_alerts:
          - exp_labels: {instance: faulty, severity: warning}
            exp_annotations:
              summary: At the recent rate, the archive disk is full within 24 hours.

  - interval: 1m
    input_series:
      - {series: 'tuvalo_archive_disk_error{instance="faulty"}', values: '1x40'}
      - {series: 'tuvalo_archive_disk_error{instance="healthy"}', values: '0+0x40'}
    alert_rule_test:
      - alertname: TuvaloArchiveDiskError
        eval_time: 30m
        exp_alerts:
          - exp_labels: {instance: faulty, severity: critical}
            exp_annotations:
              summary: The archive disk is full or failing, and this node saves nothing.

  - interval: 1m
    input_series:
      - {series: 'tuvalo_archive_repair_backlog{instance="faulty"}', values: '5x40'}
      - {series: 'tuvalo_archive_repair_backlog{instance="healthy"}', values: '5x40'}
      - {series: 'tuvalo_archive_repaired_frames_total{instance="faulty"}', values: '0+0x40'}
      - {series: 'tuvalo_archive_repaired_frames_total{instance="healthy"}', values: '0+900x40'}
    alert_rule_test:
      - alertname: TuvaloArchiveRepairStalled
        eval_time: 30m
        exp_alerts:
          - exp_labels: {instance: faulty, severity: warning}
            exp_annotations:
              summary: Matches are not reconciled with their other replicas, and repair copies nothing.

  - interval: 1m
    input_series:
      - {series: 'tuvalo_archive_corrupt_frames_total{instance="faulty"}', values: '0+0x25 1x14'}
      - {series: 'tuvalo_archive_corrupt_frames_total{instance="healthy"}', values: '0+0x40'}
    alert_rule_test:
      - alertname: TuvaloArchiveCorruption
        eval_time: 30m
        exp_alerts:
          - exp_labels: {instance: faulty, severity: warning}
            exp_annotations:
              summary: Stored frames failed their checksum. Check the disk.

  - interval: 1m
    input_series:
      - {series: 'tuvalo_origin_utilization{instance="faulty"}', values: '1x40'}
      - {series: 'tuvalo_origin_utilization{instance="healthy"}', values: '0.9x40'}
    alert_rule_test:
      - alertname: TuvaloEncodersRefused
        eval_time: 30m
        exp_alerts:
          - exp_labels: {instance: faulty, severity: warning}
            exp_annotations:
              summary: The origin has no capacity for new matches. Add origins.

  - interval: 1m
    input_series:
      - {series: 'tuvalo_http_overload_refusals_total{kind="connection",instance="faulty"}', values: '0+60x40'}
      - {series: 'tuvalo_http_overload_refusals_total{kind="connection",instance="healthy"}', values: '0+0x28 500x11'}
    alert_rule_test:
      - alertname: TuvaloRequestsRefused
        eval_time: 30m
        exp_alerts:
          - exp_labels: {instance: faulty, severity: warning}
            exp_annotations:
              summary: The node keeps refusing connections or requests for lack of CPU.

  - interval: 1m
    input_series:
      - {series: 'tuvalo_coordinator_under_replicated_matches{instance="a"}', values: '0x19 4x9 NaN NaN NaN NaN NaN NaN NaN'}
      - {series: 'tuvalo_coordinator_under_replicated_matches{instance="b"}', values: 'NaN NaN NaN NaN NaN NaN NaN NaN NaN NaN NaN NaN NaN NaN NaN NaN NaN NaN NaN NaN'}
      - {series: 'tuvalo_coordinator_matches_with_lost_frames{instance="a"}', values: '0x19 1x39'}
    alert_rule_test:
      - {alertname: TuvaloMatchesUnderReplicated, eval_time: 19m}
      - {alertname: TuvaloSavedFramesLost, eval_time: 19m}
      - alertname: TuvaloMatchesUnderReplicated
        eval_time: 36m
        exp_alerts:
          - exp_labels: {severity: warning}
            exp_annotations:
              summary: Matches have fewer than three complete copies, or their number is unknown. Stop no archive node.
      - alertname: TuvaloSavedFramesLost
        eval_time: 21m
        exp_alerts:
          - exp_labels: {severity: critical}
            exp_annotations:
              summary: Saved frames are gone from every archive node. The status names their matches.

  - interval: 1m
    input_series:
      - {series: 'tuvalo_coordinator_unprotected_viewer_ratio{instance="faulty"}', values: '0.3x40'}
      - {series: 'tuvalo_coordinator_unprotected_viewer_ratio{instance="healthy"}', values: '0.05x27 1 0.05x12'}
    alert_rule_test:
      - alertname: TuvaloViewersUnprotected
        eval_time: 30m
        exp_alerts:
          - exp_labels: {instance: faulty, severity: warning}
            exp_annotations:
              summary: Many viewers have no capacity reserved on another relay, and may lose frames when theirs fails. Add relays.

  - interval: 1m
    input_series:
      - {series: 'tuvalo_object_store_failing_nodes{instance="a"}', values: '0x9 1x2 0x7 3x19'}
      - {series: 'tuvalo_object_store_failing_nodes{instance="b"}', values: '0x40'}
    alert_rule_test:
      - {alertname: TuvaloObjectStoreFailing, eval_time: 12m}
      - alertname: TuvaloObjectStoreFailing
        eval_time: 30m
        exp_alerts:
          - exp_labels: {severity: warning}
            exp_annotations:
              summary: The object store fails, so recordings fill the archive nodes and older ones may not replay. The status has the error.
