# Alerts for Prometheus. Name this file under `rule_files`, and call the scrape job `ripplecast`.
groups:
  - name: ripplecast-jobs
    rules:
      - alert: MpiJobStuck
        expr: max by (trace) (ripplecast_job_state{state="stuck"}) == 1
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.trace }} stands still. `ripplecast watch` names the ranks that it waits for."
      - alert: MpiJobSilent
        expr: max by (trace) (ripplecast_job_state{state="silent"}) == 1
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "Nothing is heard of {{ $labels.trace }}. It may have been killed, or its uploads fail."
      - alert: MpiJobSlowedDown
        expr: max by (trace) (last_over_time(ripplecast_job_slowdown_ratio[1m])) > 1.2
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "Steps of {{ $labels.trace }} take over 20% longer than before. `ripplecast watch` says why."
  - name: ripplecast-cluster
    rules:
      - alert: RipplecastScrapeFails
        expr: up{job="ripplecast"} == 0
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} gives no metrics."
      - alert: RipplecastServersDown
        expr: max(ripplecast_servers_down) > 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "{{ $value }} servers are down. See `ripplecast cluster status`."
      - alert: RipplecastVotersMissing
        expr: max(ripplecast_voters_missing) > 0
        for: 5m
        labels: {severity: critical}
        annotations:
          summary: "The catalogue has too few copies. See `ripplecast cluster status`."
      - alert: RipplecastChunksLost
        expr: max(ripplecast_lost_chunks) > 0
        for: 5m
        labels: {severity: critical}
        annotations:
          summary: "No server has {{ $value }} chunks of sealed traces. See `ripplecast cluster status`."
      - alert: RipplecastLeaderChanges
        expr: max(changes(ripplecast_raft_term[15m])) > 2
        labels: {severity: warning}
        annotations:
          summary: "The cluster keeps electing leaders. Its voters may be overloaded, or cut off."
