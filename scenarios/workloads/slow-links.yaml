schema_version: 1
name: slow-links
description: >
  A tenth of the players, in the town and elsewhere, have 1 Mbit/s and round trips of 100 ms. Half of those links also
  stall for 3 s every 20 s. The travellers need most of their links for chunks.
seed: 1001
deployment: {total_core_limit: null, server_core_limit: null, bot_machine_count: 1, gateway_count: 4, worker_count: 12, zone_count: 3}
world: {side_chunks: 512, initial_cache_state: cold, initial_items_per_player: 1500, item_type_count: 64}
regions:
  entire_world: {center: [0.5, 0.5], size_chunks: [512, 512]}
  town: {center: [0.5, 0.5], size_chunks: [6, 5], containers: {count: 240, initial_items: 10000}}
  homes: {instance_count: 2500, center: uniform, size_chunks: [4, 4], containers: {count: 12, initial_items: 5000}}
groups:
  town:
    player_count: 720
    placement: {region: town, chunk_skew: {distribution: zipf, exponent: 1.0}}
    movement: {model: random_waypoint, speed_chunks_per_s: 0.27}
    view_radius_chunks: 6
    arrivals: {process: poisson, edits_per_s: 4}
    actions:
      - {type: block_edit, weight: 60}
      - {type: container_exchange, weight: 38}
      - {type: explosion, weight: 2, chunk_count: {distribution: weighted, values: [2, 4, 9], weights: [60, 35, 5]}, blocks_per_chunk: 40}
  builders:
    player_count: 10080
    placement: {region: homes, instance_skew: {distribution: zipf, exponent: 0.6}}
    movement: {model: random_waypoint, speed_chunks_per_s: 0.12}
    view_radius_chunks: 6
    arrivals: {process: poisson, edits_per_s: 2}
    actions: [{type: block_edit, weight: 70}, {type: container_exchange, weight: 10}, {type: container_transfer, weight: 20}]
  slow_town:
    player_count: 40
    placement: {region: town}
    movement: {model: random_waypoint, speed_chunks_per_s: 0.27}
    view_radius_chunks: 6
    arrivals: {process: poisson, edits_per_s: 4}
    actions: [{type: block_edit}]
    client: {downlink_bytes_per_s: 125000, round_trip_ms: 100}
  stalling_town:
    player_count: 40
    placement: {region: town}
    movement: {model: random_waypoint, speed_chunks_per_s: 0.27}
    view_radius_chunks: 6
    arrivals: {process: poisson, edits_per_s: 4}
    actions: [{type: block_edit}]
    client: {downlink_bytes_per_s: 125000, round_trip_ms: 100, slow_reader: {fraction: 1, stall_s: 3, stall_period_s: 20}}
  slow_travellers:
    player_count: 560
    placement: {region: entire_world}
    movement: {model: straight_line, speed_chunks_per_s: 1.1, mean_turn_period_s: 60}
    view_radius_chunks: 6
    arrivals: {process: poisson, edits_per_s: 2}
    actions: [{type: block_edit}]
    client: {downlink_bytes_per_s: 125000, round_trip_ms: 100}
  stalling_builders:
    player_count: 560
    placement: {region: homes, instance_skew: {distribution: zipf, exponent: 0.6}}
    movement: {model: random_waypoint, speed_chunks_per_s: 0.12}
    view_radius_chunks: 6
    arrivals: {process: poisson, edits_per_s: 2}
    actions: [{type: block_edit}]
    client: {downlink_bytes_per_s: 125000, round_trip_ms: 100, slow_reader: {fraction: 1, stall_s: 3, stall_period_s: 20}}
phases:
  - {name: warmup, duration_s: 30, measured: false}
  - {name: steady, duration_s: 60}
faults: []
pass_criteria:
  invariants: all
  limits:
    - {metric: ack_p99_ms, max: 50, groups: [town, builders], per: [group]}
    - {metric: visibility_p99_ms, max: 100, groups: [town, builders], per: [group]}
    - {metric: chunk_load_p99_ms, max: 200, groups: [town, builders], per: [group]}
    # The idle round trip of an edit, about 115 ms, plus 150 ms.
    - {metric: ack_p99_ms, max: 265, groups: [slow_town, slow_travellers], per: [group]}
    - {metric: ack_p50_ms, max: 200, groups: [stalling_town, stalling_builders], per: [group]}
    - {metric: ack_p99_ms, max: 3500, groups: [stalling_town, stalling_builders], per: [group]}
    - {metric: failed_fraction, max: 0, per: [group]}
    - {metric: rule_rejected_fraction, max: 0.05, per: [group]}
    - {metric: ticks_per_s, min: 19.9}
    - {metric: expired_session_count, max: 0}
    - {metric: unplanned_process_exit_count, max: 0}
  reported_metrics: [saved_edits_per_s, server_cpu_cores, egress_bytes_per_player_s]
