schema_version: 1
name: fivefold
description: >
  Half of tenfold.yaml: 60,000 players, with a gateway for each 1,000. An operator kills the lock leader in the last phase.
seed: 4507
deployment:
  bot_machine_count: 60
  gateway_count: 60
  worker_count: 15
  zone_count: 3
world:
  side_chunks: 4472
  initial_cache_state: cold
  initial_items_per_player: 1500
  item_type_count: 64
regions:
  entire_world: {center: [0.5, 0.5], size_chunks: [4472, 4472]}
  town: {center: [0.5, 0.5], size_chunks: [6, 5], containers: {count: 240, initial_items: 10000}}
  homes: {instance_count: 12500, center: uniform, size_chunks: [4, 4], containers: {count: 12, initial_items: 5000}}
  farmland: {center: [0.5, 0.5], size_chunks: [1004, 1004]}
groups:
  town:
    player_count: 1200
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
    player_count: 52800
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
    player_count: 6000
    placement: {region: entire_world}
    movement: {model: straight_line, speed_chunks_per_s: 0.35, mean_turn_period_s: 60}
    view_radius_chunks: 6
    arrivals: {process: poisson, edits_per_s: 2}
    actions: [{type: block_edit, weight: 100}]
machines:
  hopper_chains: {count: 12500, region: homes, topology: ring, chunk_count: {distribution: uniform, min: 2, max: 4}, period_ticks: 8, synchronized: false}
  town_chains: {count: 100, region: town, topology: ring, chunk_count: {distribution: uniform, min: 2, max: 12}, period_ticks: 8, synchronized: false}
  growth_timers: {count: 1000000, region: farmland, topology: one_per_chunk, chunk_count: 1, period_ticks: 1200, synchronized: false, items_created_per_step: 1}
phases:
  - {name: warmup, duration_s: 90, measured: false}
  - {name: steady, duration_s: 100}
  - {name: lock_failover, duration_s: 25, measured: false}
faults: []
pass_criteria:
  invariants: all
  limits:
    - {metric: ack_p99_ms, max: 100, per: [group, action]}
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
    - {metric: chunk_unavailable_max_ms, max: 1000, phases: [steady, lock_failover], per: [phase]}
    - {metric: outstanding_leases_at_fault, min: 1000000, phases: [lock_failover]}
    - {metric: expired_session_count, max: 0, phases: [lock_failover]}
    - {metric: failed_fraction, max: 0, phases: [lock_failover]}
  reported_metrics: [saved_edits_per_s, server_cpu_cores, server_memory_gib, disk_bytes_per_edit, egress_bytes_per_player_s]
