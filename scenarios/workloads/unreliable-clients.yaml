schema_version: 1
name: unreliable-clients
description: >
  12,000 players, of whom a third have short sessions, lose connections, duplicate requests and spend items twice.
  Others read slowly in the town, or see four times as many chunks as usual.
seed: 1001
deployment: {total_core_limit: null, server_core_limit: null, bot_machine_count: 1, gateway_count: 4, worker_count: 12, zone_count: 3}
world: {side_chunks: 512, initial_cache_state: cold, initial_items_per_player: 1500, item_type_count: 64}
regions:
  entire_world: {center: [0.5, 0.5], size_chunks: [512, 512]}
  town: {center: [0.5, 0.5], size_chunks: [6, 5], containers: {count: 240, initial_items: 10000}}
  homes: {instance_count: 2000, center: uniform, size_chunks: [4, 4], containers: {count: 12, initial_items: 5000}}
groups:
  residents:
    player_count: 6000
    placement: {region: homes, instance_skew: {distribution: zipf, exponent: 0.6}}
    movement: {model: random_waypoint, speed_chunks_per_s: 0.12}
    view_radius_chunks: 6
    arrivals: {process: poisson, edits_per_s: 2}
    actions: [{type: block_edit, weight: 70}, {type: container_exchange, weight: 10}, {type: container_transfer, weight: 20}]
  unreliable:
    player_count: 4000
    placement: {region: homes, instance_skew: {distribution: zipf, exponent: 0.6}}
    movement: {model: random_waypoint, speed_chunks_per_s: 0.12}
    view_radius_chunks: 6
    arrivals: {process: poisson, edits_per_s: 2}
    actions: [{type: block_edit, weight: 70}, {type: container_exchange, weight: 10}, {type: container_transfer, weight: 20}]
    client:
      round_trip_ms: {distribution: uniform, min: 20, max: 150}
      mean_session_s: 30
      half_open_disconnect_fraction: 0.3
      duplicate_send_probability: 0.05
      disconnect_before_ack_probability: 0.01
      conflicting_spend_probability: 0.01
  slow_readers:
    player_count: 800
    placement: {region: town}
    movement: {model: random_waypoint, speed_chunks_per_s: 0.27}
    view_radius_chunks: 6
    arrivals: {process: poisson, edits_per_s: 4}
    actions: [{type: block_edit, weight: 95}, {type: explosion, weight: 5, chunk_count: 4, blocks_per_chunk: 40}]
    client: {slow_reader: {fraction: 0.5, bytes_per_s: 30000, stall_s: 3, stall_period_s: 20}}
  wide_views:
    player_count: 1200
    placement: {region: entire_world}
    movement: {model: straight_line, speed_chunks_per_s: 0.35, mean_turn_period_s: 60}
    view_radius_chunks: {distribution: uniform, min: 10, max: 12}
    arrivals: {process: poisson, edits_per_s: 2}
    actions: [{type: block_edit}]
phases:
  - {name: warmup, duration_s: 25, measured: false}
  - {name: steady, duration_s: 25}
faults: []
pass_criteria:
  invariants: all
  limits:
    - {metric: ack_p99_ms, max: 50, groups: [residents, wide_views], per: [group]}
    - {metric: visibility_p99_ms, max: 100, groups: [residents, wide_views], per: [group]}
    - {metric: chunk_load_p99_ms, max: 200, groups: [residents, wide_views], per: [group]}
    - {metric: reconnect_p99_ms, max: 2000, groups: [unreliable]}
    - {metric: failed_fraction, max: 0, per: [group]}
    - {metric: rule_rejected_fraction, max: 0.05, per: [group]}
    - {metric: ticks_per_s, min: 19.9}
    - {metric: expired_session_count, max: 0}
    - {metric: unplanned_process_exit_count, max: 0}
  reported_metrics: [saved_edits_per_s, server_cpu_cores, egress_bytes_per_player_s]
