# Prometheus alert rules for nodes that are scraped under the job name "pawl".

groups:
  - name: pawl
    rules:
      - alert: PawlConflict
        expr: pawl_finality_state{state="conflict"} == 1
        labels: { severity: critical }
        annotations:
          summary: "{{ $labels.instance }} holds conflicting certificates, or one that its own execution contradicts. Stop crediting deposits."

      - alert: PawlNodeDown
        expr: up{job="pawl"} == 0
        for: 1m
        labels: { severity: critical }
        annotations:
          summary: "{{ $labels.instance }} does not answer."

      - alert: PawlFinalityPaused
        expr: pawl_finality_state{state="paused"} == 1
        for: 1m
        labels: { severity: critical }
        annotations:
          summary: "No quorum is certifying blocks. pawl status on {{ $labels.instance }} gives the reason."

      # Certificates can keep arriving while each is later than the last.
      - alert: PawlFinalityLagging
        expr: pawl_finality_lag_seconds > 30 unless on (job, instance) pawl_finality_state{state="paused"} == 1
        for: 2m
        labels: { severity: warning }
        annotations:
          summary: "Deposits become final on {{ $labels.instance }} over 30 s after the confirmation delay. Check the CPU and bandwidth of this node and of the signers."

      # Also covers a chain on which nothing is mined, where the state is "waiting".
      # One block in 500 million takes 20 intervals. A clock that is ahead overstates the age.
      - alert: PawlNoCheckpoint
        expr: >
          pawl_checkpoint_age_seconds > pawl_confirmation_delay_seconds + 120
          unless pawl_checkpoint_age_seconds < 20 * pawl_block_interval_seconds
          unless delta(pawl_checkpoint_height[2m]) > 0
          unless pawl_activated == 0
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.instance }} has finalized nothing for longer than the confirmation delay."

      - alert: PawlNodeSyncing
        expr: pawl_finality_state{state="syncing"} == 1
        for: 10m
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.instance }} is behind the network, or cannot tell."

      # Also covers a node that loses its lease repeatedly, which resets the timers above.
      - alert: PawlNodeNotCurrent
        expr: avg_over_time(pawl_current[10m]) < 0.9 unless on (job, instance) pawl_finality_state{state="paused"} == 1
        for: 10m
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.instance }} often answers 1001. Check its disk, CPU and peers."

      - alert: PawlSignerFailed
        expr: pawl_signer_state{state="failed"} == 1
        labels: { severity: critical }
        annotations:
          summary: "The signer on {{ $labels.instance }} has stopped signing. Check the disk of its guard."

      - alert: PawlSignerUnused
        expr: min by (public_key) (pawl_signer_state{state="standby"}) == 1
        for: 1m
        labels: { severity: critical }
        annotations:
          summary: "Every node with the key {{ $labels.public_key }} is a standby. Check the pawl signer process and the links to it."

      - alert: PawlNoSpareSigner
        expr: pawl_signer_tolerated_failures == 0
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: "Finality pauses if the largest member that {{ $labels.instance }} sees voting stops. Bring members back, or spread the stake."

      - alert: PawlStakeEnding
        expr: (pawl_signer_stake_end_time_seconds > 0) - time() < 30 * 86400
        labels: { severity: warning }
        annotations:
          summary: "Most of the stake of {{ $labels.instance }} stops counting within 30 days, or all of it has stopped. Lock other coins for its key."

      # A new member has signed nothing, so the alert does not start with a term. It continues across a handoff.
      - alert: PawlSignerNotSigning
        expr: >
          pawl_signer_seats > 0 and (pawl_checkpoint_height - pawl_signer_last_signed_height > 60
          or (pawl_checkpoint_height - pawl_signer_last_signed_height > 2) * pawl_block_interval_seconds > 600)
          unless ignoring (state, public_key) pawl_signer_state{state="standby"} == 1
          unless (pawl_term_checkpoints <= 2 unless ignoring (alertname, alertstate, severity) ALERTS{alertname="PawlSignerNotSigning"})
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.instance }} holds seats and does not sign. A silent term suspends its stake."

      - alert: PawlPruningBlocked
        expr: pawl_pruning_blocked == 1
        for: 15m
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.instance }} keeps history beyond its retention, because too few archives confirm it. Start an archive, or correct network.bootstrap_addresses."

      - alert: PawlForkRefused
        expr: increase(pawl_forks_refused_total[10m]) > 0
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.instance }} refused a fork from below its checkpoint. Nothing final changed."

      # Beside Litecoin or Bitcoin. The average also covers a node that fails repeatedly.
      - alert: PawlWorkNodeUnhealthy
        expr: avg_over_time(pawl_work_node_state{state="healthy"}[2m]) < 0.75 and pawl_work_node_state
        for: 2m
        labels: { severity: warning }
        annotations:
          summary: "The {{ $labels.role }} node of {{ $labels.instance }} is down or fails a check. pawl status gives the reason."

      - alert: PawlOutboxFilling
        expr: pawl_outbox_used_ratio > 0.8
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: "The outbox of {{ $labels.instance }} is nearly full of unmined payments, and will refuse new ones. List them with pawl_getOutbox."

      # The last sample keeps this alert and the next one firing while pawl restarts.
      - alert: PawlBorderDiverged
        expr: last_over_time(pawl_border_state{state="diverged"}[1h]) == 1
        for: 1m
        labels: { severity: critical }
        annotations:
          summary: "The border node of {{ $labels.instance }} follows a chain that conflicts with the checkpoint. Find out whether that is an attack, or whether miners and exchanges have left the certified chain."

      - alert: PawlCertifiedBlockRejected
        expr: last_over_time(pawl_certified_block_rejected[1h]) == 1
        labels: { severity: critical }
        annotations:
          summary: "The enforcing node of {{ $labels.instance }} has found a certified block invalid. Stop crediting deposits, and compare its version with that of the signers' nodes."

  # For `pawl deposits --metrics-address`, scraped under the job name "pawl-deposits".
  - name: pawl-deposits
    rules:
      - alert: PawlDepositsDown
        expr: up{job="pawl-deposits"} == 0
        for: 1m
        labels: { severity: critical }
        annotations:
          summary: "{{ $labels.instance }} credits nothing. After exit status 1, its last log line says what to do."

      # A restart resets the age, so the second condition compares the heights of all processes.
      # The service takes up to 40 s to detect a node that hangs between slow blocks.
      - alert: PawlDepositsStalled
        expr: >
          (
            pawl_deposits_checkpoint_age_seconds > 120
            or (pawl_deposits_checkpoint_age_seconds and up offset 2m unless changes(pawl_deposits_checkpoint_height[2m]) > 0)
          ) unless max_over_time(pawl_deposits_awaiting_block[80s]) == 1
          unless max_over_time(pawl_deposits_awaiting_activation[80s]) == 1
          unless max_over_time(pawl_deposits_limit_reached[80s]) == 1
        labels: { severity: critical }
        annotations:
          summary: "{{ $labels.instance }} has credited no checkpoint for two minutes. Its log names the database or the nodes."

      # A limit that only waits for confirmations is no fault, unless those stop coming.
      - alert: PawlCreditingHeld
        expr: >
          pawl_deposits_limit_reached == 1
          and (pawl_deposits_stock_node_problem == 1 or pawl_deposits_checkpoint_age_seconds > 14400)
        for: 1m
        labels: { severity: critical }
        annotations:
          summary: "{{ $labels.instance }} has reached its credit limit, and its stock node does not confirm the certified chain."

      - alert: PawlDepositsBehind
        expr: pawl_deposits_lag_checkpoints > 30 unless pawl_deposits_limit_reached == 1
        for: 10m
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.instance }} is behind its nodes. Check the load of the database."

      - alert: PawlDepositsHeld
        expr: pawl_deposits_held_transfers > 0
        labels: { severity: warning }
        annotations:
          summary: "A customer may await a transfer in pawl_held_transfers of {{ $labels.instance }}. Run pawl deposits resolve."

      - alert: PawlDepositsDisputed
        expr: pawl_deposits_disputed_credits > 0
        labels: { severity: critical }
        annotations:
          summary: "{{ $labels.instance }} has credited your own coins. Review pawl_invalid_credits, and run pawl deposits resolve."

      - alert: PawlDepositsUnscanned
        expr: pawl_deposits_unavailable_checkpoints > 0
        for: 5m
        labels: { severity: critical }
        annotations:
          summary: "Neither a node nor a file has checkpoints that {{ $labels.instance }} must scan. Its log names them."

      - alert: PawlDepositsBackfillStalled
        expr: >
          pawl_deposits_rescan_checkpoints > pawl_deposits_unavailable_checkpoints
          and resets(pawl_deposits_rescan_checkpoints[10m]) == 0
        for: 15m
        labels: { severity: warning }
        annotations:
          summary: "The backfill of {{ $labels.instance }} does not advance. Its log names the nodes."

      - alert: PawlDepositsInvalidFile
        expr: pawl_deposits_invalid_address_files > 0
        for: 1m
        labels: { severity: critical }
        annotations:
          summary: "{{ $labels.instance }} registers no new address of a file. Its log names the line."

      - alert: PawlWebhookBehind
        expr: pawl_deposits_webhook_lag_seconds > 240
        for: 1m
        labels: { severity: critical }
        annotations:
          summary: "The webhook's receiver has not acknowledged a credit of {{ $labels.instance }} for five minutes."

      - alert: PawlDepositsMissingJournal
        expr: pawl_deposits_missing_journals > 0
        for: 1m
        labels: { severity: critical }
        annotations:
          summary: "The database of {{ $labels.instance }} may have lost registrations. Its log names the journal that has them."

      - alert: PawlDepositsMissingRows
        expr: pawl_deposits_missing_rows > 0
        labels: { severity: critical }
        annotations:
          summary: "The database of {{ $labels.instance }} has lost rows. Its log says what to repeat."
