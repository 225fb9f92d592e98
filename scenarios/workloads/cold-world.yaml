schema_version: 1
name: cold-world
description: >
  12,000 players, a third of whom travel through 50 KB chunks, with 24 GiB for all servers.
seed: 4003
deployment: {server_core_limit: 16, bot_machine_count: 1, gateway_count: 4, worker_count: 12, zone_count: 3}
resources: {server_memory_limit_gib: 24}
world: {side_chunks: 384, chunk_bytes: 50000, initial_cache_state: cold, initial_items_per_player: 1500, item_type_count: 64}
regions:
  entire_world: {center: [0.5, 0.5], size_chunks: [384, 384]}
  homes: {instance_count: 2000, center: uniform, size_chunks: [4, 4], containers: {count: 12, initial_items: 5000}}
groups:
  builders:
    player_count: 8000
    placement: {region: homes}
    movement: {model: random_waypoint, speed_chunks_per_s: 0.12}
    view_radius_chunks: 4
    arrivals: {process: poisson, edits_per_s: 2}
    actions: [{type: block_edit, weight: 70}, {type: container_transfer, weight: 30}]
  travelers:
    player_count: 4000
    placement: {region: entire_world}
    movement: {model: straight_line, speed_chunks_per_s: 0.7, mean_turn_period_s: 60}
    view_radius_chunks: 4
    arrivals: {process: poisson, edits_per_s: 2}
    actions: [{type: block_edit}]
phases:
  - {name: warmup, duration_s: 30, measured: false}
  - {name: steady, duration_s: 60}
pass_criteria:
  invariants: all
  limits:
    - {metric: ack_p99_ms, max: 50, per: [group]}
    - {metric: first_chunk_edit_ack_p99_ms, max: 100}
    - {metric: chunk_load_p99_ms, max: 200}
    - {metric: memory_drift_ratio, max: 1.1}
    - {metric: failed_fraction, max: 0}
    - {metric: expired_session_count, max: 0}
    - {metric: unplanned_process_exit_count, max: 0}
  reported_metrics: [distinct_chunks_read, server_memory_gib, server_cpu_cores]
