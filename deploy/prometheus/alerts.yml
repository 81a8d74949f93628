groups:
  - name: tuvalo
    rules:
      - alert: TuvaloNodeDown
        expr: up{job="tuvalo"} == 0
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: The node does not answer scrapes.

      - alert: TuvaloNodeRestarts
        expr: changes(process_start_time_seconds{job="tuvalo"}[30m]) >= 3
        labels: {severity: warning}
        annotations:
          summary: The node has restarted at least three times in 30 minutes. Read its log.

      - alert: TuvaloNodeNotReady
        expr: tuvalo_node_ready == 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: The node takes no new work. Its /readyz says why.

      - alert: TuvaloNodeReachesNoCoordinator
        expr: tuvalo_node_reaches_coordinator == 0
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: No coordinator accepts this node's heartbeats, so it gets no new work. Check its network, or stop it.

      - alert: TuvaloCertificateExpiresSoon
        expr: tuvalo_certificate_expiry_timestamp_seconds - time() < 14 * 86400
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: A certificate expires within 14 days. Renew it.

      - alert: TuvaloCoordinatorQuorumLost
        expr: tuvalo_coordinator_has_quorum == 0
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: The coordinator has no quorum, so it cannot start matches.

      - alert: TuvaloFailoverHeadroomLow
        expr: max without (resource) (tuvalo_fanout_utilization_ratio) > 0.85
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: The node has little capacity for a failed node's subscribers. Add nodes.

      # A viewer opens its standby a few seconds after it joins, so the ratio is rarely 0.
      - alert: TuvaloViewersUnprotected
        expr: tuvalo_coordinator_unprotected_viewer_ratio > 0.2
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: Many viewers have no capacity reserved on another relay, and may lose frames when theirs fails. Add relays.

      - alert: TuvaloSubscribersRefused
        expr: sum without (resource) (rate(tuvalo_fanout_refusals_total[2m])) > 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: The node keeps refusing subscribers because a resource is exhausted.

      - alert: TuvaloEncodersRefused
        expr: tuvalo_origin_utilization >= 1
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: The origin has no capacity for new matches. Add origins.

      - alert: TuvaloRequestsRefused
        expr: sum without (kind) (rate(tuvalo_http_overload_refusals_total[2m])) > 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: The node keeps refusing connections or requests for lack of CPU.

      - alert: TuvaloFrameAgeHigh
        expr: histogram_quantile(0.99, sum without (class) (rate(tuvalo_fanout_frame_age_seconds_bucket{class="live"}[5m]))) > 0.5
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: Frames for fast viewers leave the relay over 500 ms old at the 99th percentile.

      - alert: TuvaloRelaySaturated
        expr: increase(tuvalo_fanout_saturations_total[10m]) > 2
        labels: {severity: warning}
        annotations:
          summary: The relay repeatedly sheds viewers. Check the relay's network and host.

      - alert: TuvaloRelayStarved
        expr: tuvalo_relay_starved_matches > 0
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: No parent delivers the whole stream of some matches. Check the relay's inbound link.

      - alert: TuvaloSavingStopped
        expr: tuvalo_replicator_unsaved_bytes > 0 and rate(tuvalo_replicator_saved_frames_total[2m]) == 0
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: The origin holds unsaved frames and saves none. Check the archive nodes.

      # A slow node stays marked for a minute. The wrong end of a link is marked only until its other links are slow too.
      - alert: TuvaloNodeSavesSlowly
        expr: max by (slow_node) (tuvalo_coordinator_slow_node_unsaved_seconds) > 0
        for: 30s
        keep_firing_for: 10m
        labels: {severity: warning}
        annotations:
          summary: '{{ $labels.slow_node }} saves slowly, and its oldest unsaved frame was {{ $value | humanizeDuration }} old. Check its network and disk.'

      - alert: TuvaloHostStalls
        expr: tuvalo_node_stalling == 1
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: The host keeps withholding CPU time from this node. Move the node to another host.

      - alert: TuvaloSavingLags
        expr: tuvalo_replicator_oldest_unsaved_seconds > 30
        labels: {severity: critical}
        annotations:
          summary: 'The oldest unsaved frame on {{ $labels.instance }} is {{ $value | humanizeDuration }} old. Full buffers leave gaps.'

      - alert: TuvaloFramesNotSaved
        expr: increase(tuvalo_replicator_dropped_frames_total[10m]) > 0
        labels: {severity: critical}
        annotations:
          summary: The origin discarded unsaved frames, so a recording has a gap.

      - alert: TuvaloArchiveDiskFullSoon
        expr: predict_linear(tuvalo_archive_free_bytes[6h], 24 * 3600) < 0
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: At the recent rate, the archive disk is full within 24 hours.

      - alert: TuvaloArchiveDiskError
        expr: tuvalo_archive_disk_error == 1
        labels: {severity: critical}
        annotations:
          summary: The archive disk is full or failing, and this node saves nothing.

      # The maximum is NaN, which is not 0, while no coordinator knows the count.
      - alert: TuvaloMatchesUnderReplicated
        expr: max(tuvalo_coordinator_under_replicated_matches) != 0
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: Matches have fewer than three complete copies, or their number is unknown. Stop no archive node.

      - alert: TuvaloObjectStoreFailing
        expr: max(tuvalo_object_store_failing_nodes) > 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: The object store fails, so recordings fill the archive nodes and older ones may not replay. The status has the error.

      - alert: TuvaloSavedFramesLost
        expr: max(tuvalo_coordinator_matches_with_lost_frames) > 0
        labels: {severity: critical}
        annotations:
          summary: Saved frames are gone from every archive node. The status names their matches.

      - alert: TuvaloArchiveRepairStalled
        expr: tuvalo_archive_repair_backlog > 0 and rate(tuvalo_archive_repaired_frames_total[5m]) == 0
        for: 20m
        labels: {severity: warning}
        annotations:
          summary: Matches are not reconciled with their other replicas, and repair copies nothing.

      - alert: TuvaloArchiveCorruption
        expr: increase(tuvalo_archive_corrupt_frames_total[1h]) > 0
        labels: {severity: warning}
        annotations:
          summary: Stored frames failed their checksum. Check the disk.
