schema_version: 1
name: players-100
description: >
  The mix and the limits of standard.yaml with 100 players, on 4 server cores and in 4 GiB. The sizing guide has its figures.
seed: 1001
deployment: {total_core_limit: 6, server_core_limit: 4, gateway_count: 2, worker_count: 2, zone_count: 3}
resources: {server_memory_limit_gib: 4}
world:
  side_chunks: 64
  initial_cache_state: cold
  initial_items_per_player: 1500
  item_type_count: 64
regions:
  entire_world: {center: [0.5, 0.5], size_chunks: [64, 64]}
  town: {center: [0.5, 0.5], size_chunks: [6, 5], containers: {count: 30, initial_items: 10000}}
  homes: {instance_count: 21, center: uniform, size_chunks: [4, 4], containers: {count: 12, initial_items: 5000}}
  farmland: {center: [0.5, 0.5], size_chunks: [41, 41]}
groups:
  town:
    player_count: 7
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
    player_count: 83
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
    player_count: 10
    placement: {region: entire_world}
    movement: {model: straight_line, speed_chunks_per_s: 0.35, mean_turn_period_s: 60}
    view_radius_chunks: 6
    arrivals: {process: poisson, edits_per_s: 2}
    actions: [{type: block_edit, weight: 100}]
machines:
  hopper_chains: {count: 21, region: homes, topology: ring, chunk_count: {distribution: uniform, min: 2, max: 4}, period_ticks: 8, synchronized: false}
  town_chains: {count: 1, region: town, topology: ring, chunk_count: {distribution: uniform, min: 2, max: 12}, period_ticks: 8, synchronized: false}
  growth_timers: {count: 1667, region: farmland, topology: one_per_chunk, chunk_count: 1, period_ticks: 1200, synchronized: false, items_created_per_step: 1}
phases:
  - {name: warmup, duration_s: 30, measured: false}
  - {name: steady, duration_s: 60}
faults: []
pass_criteria:
  invariants: all
  limits:
    - {metric: ack_p99_ms, max: 50, per: [group, action]}
    - {metric: outcome_max_ms, max: 1000}
    - {metric: lock_wait_p999_ms, max: 50, groups: [town]}
    - {metric: visibility_p99_ms, max: 100, per: [group]}
    - {metric: visibility_p999_ms, max: 200, per: [group]}
    - {metric: chunk_load_p99_ms, max: 200}
    - {metric: ticks_per_s, min: 19.9}
    - {metric: failed_fraction, max: 0}
    - {metric: rule_rejected_fraction, max: 0.05, per: [group, action]}
    - {metric: expired_session_count, max: 0}
    - {metric: unplanned_process_exit_count, max: 0}
  reported_metrics: [saved_edits_per_s, server_cpu_cores, server_memory_gib, disk_bytes_per_edit, egress_bytes_per_player_s]
