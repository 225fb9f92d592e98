schema_version: 1
name: small-heaps
description: >
  Large edits write more log than a replica's heap holds. Run it with --set jvm.memory_limit_bytes=2816MiB, the
  smallest budget of its 11 nodes.
seed: 3011
deployment: {gateway_count: 1, worker_count: 1, zone_count: 3}
world: {side_chunks: 64, initial_cache_state: warm, initial_items_per_player: 100, item_type_count: 8}
regions:
  entire_world: {center: [0.5, 0.5], size_chunks: [64, 64]}
groups:
  miners:
    player_count: 400
    placement: {region: entire_world}
    movement: {model: random_waypoint, speed_chunks_per_s: 0.3}
    view_radius_chunks: 0
    arrivals: {process: poisson, edits_per_s: 0.4}
    actions: [{type: explosion, weight: 1, chunk_count: 4, blocks_per_chunk: 1000}]
phases:
  - {name: steady, duration_s: 40}
pass_criteria:
  invariants: all
  limits:
    - {metric: unplanned_process_exit_count, max: 0}
  reported_metrics: [saved_edits_per_s, failed_fraction, ack_p99_ms, disk_bytes_per_edit, server_memory_gib]
