schema_version: 1
name: upgrade
description: >
  The standard load and configuration, during `cluster upgrade` and `cluster finalize`. Add --previous-release.
seed: 1001
deployment:
  total_core_limit: {full: null, one_machine: 32}
  server_core_limit: {full: null, one_machine: 16}
  bot_machine_count: {full: 100, one_machine: 1}
  gateway_count: 4
  worker_count: {full: 60, one_machine: 12}
  zone_count: 3
world:
  side_chunks: {full: 6325, one_machine: 512}
  initial_cache_state: cold
  initial_items_per_player: 1500
  item_type_count: 64
regions:
  entire_world: {center: [0.5, 0.5], size_chunks: {full: [6325, 6325], one_machine: [512, 512]}}
  town: {center: [0.5, 0.5], size_chunks: [6, 5], containers: {count: 240, initial_items: 10000}}
  homes: {instance_count: 2500, center: uniform, size_chunks: [4, 4], containers: {count: 12, initial_items: 5000}}
  farmland: {center: [0.5, 0.5], size_chunks: [450, 450]}
groups:
  town:
    player_count: 800
    placement: {region: town, chunk_skew: {distribution: zipf, exponent: 1.0}}
    movement: {model: random_waypoint, speed_chunks_per_s: 0.27}
    view_radius_chunks: 6
    arrivals: {process: poisson, edits_per_s: 4}
    actions:
      - {type: block_edit, weight: 60}
      - {type: container_exchange, weight: 15, target: {skew: {distribution: zipf, exponent: 1.0}}}
      - {type: container_transfer, weight: 14, target: {skew: {distribution: zipf, exponent: 1.0}}}
      - {type: trade, weight: 8, target: {group: town, min_distance_chunks: 1}}
      - {type: trade, weight: 1, target: {group: builders}}
      - {type: explosion, weight: 2, chunk_count: {distribution: weighted, values: [2, 4, 9], weights: [60, 35, 5]}, blocks_per_chunk: 40}
  builders:
    player_count: 10000
    placement: {region: homes, instance_skew: {distribution: zipf, exponent: 0.6}}
    movement: {model: random_waypoint, speed_chunks_per_s: 0.12}
    view_radius_chunks: 6
    arrivals: {process: poisson, edits_per_s: 2}
    actions:
      - {type: block_edit, weight: 65}
      - {type: container_exchange, weight: 10}
      - {type: container_transfer, weight: 22}
      - {type: trade, weight: 2, target: {group: builders}}
      - {type: explosion, weight: 1, chunk_count: {distribution: uniform, min: 2, max: 4}, blocks_per_chunk: 40}
  explorers:
    player_count: 1200
    placement: {region: entire_world}
    movement: {model: straight_line, speed_chunks_per_s: 0.35, mean_turn_period_s: 60}
    view_radius_chunks: 6
    arrivals: {process: poisson, edits_per_s: 2}
    actions: [{type: block_edit, weight: 100}]
machines:
  hopper_chains: {count: 2500, region: homes, topology: ring, chunk_count: {distribution: uniform, min: 2, max: 4}, period_ticks: 8, synchronized: false}
  town_chains: {count: 100, region: town, topology: ring, chunk_count: {distribution: uniform, min: 2, max: 12}, period_ticks: 8, synchronized: false}
  growth_timers: {count: 200000, region: farmland, topology: one_per_chunk, chunk_count: 1, period_ticks: 1200, synchronized: false, items_created_per_step: 1}
phases:
  - {name: warmup, duration_s: {full: 90, one_machine: 45}, measured: false}
  - {name: upgrade, duration_s: {full: 1500, one_machine: 540}}
faults:
  - {phase: upgrade, type: upgrade}
pass_criteria:
  invariants: all
  limits:
    - {metric: ack_p99_ms, max: 150, per: [group, action], during_faults: true}
    - {metric: failed_fraction, max: 0}
    - {metric: reconnect_max_ms, max: 0}
    - {metric: online_player_count, min: 12000}
    - {metric: rule_rejected_fraction, max: 0.05, per: [group, action]}
    - {metric: expired_session_count, max: 0}
    - {metric: unplanned_process_exit_count, max: 0}
  reported_metrics: [ack_p99_ms, ack_max_ms, visibility_p99_ms, saved_edits_per_s, server_cpu_cores, server_memory_gib]
