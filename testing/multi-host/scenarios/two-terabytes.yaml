schema_version: 1
name: two_terabytes
description: >
  The standard load on a 2 TB world that cannot be regenerated. An operator wipes one store.
seed: 4506
deployment:
  bot_machine_count: 8
  gateway_count: 4
  worker_count: 60
  zone_count: 3
world:
  side_chunks: 6325
  chunk_bytes: 50000
  stored_as: edited
  initial_cache_state: warm
  initial_items_per_player: 1500
  item_type_count: 64
regions:
  entire_world: {center: [0.5, 0.5], size_chunks: [6325, 6325]}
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
  - {name: warmup, duration_s: 60, measured: false}
  - {name: steady, duration_s: 90}
  - {name: lost_disk, duration_s: 510}
faults: []
pass_criteria:
  invariants: all
  limits:
    - {metric: redundancy_restored_s, max: 500, phases: [lost_disk]}
    - {metric: ack_p99_ms, max: 100, per: [phase, group]}
    - {metric: visibility_p99_ms, max: 200, per: [phase]}
    - {metric: failed_fraction, max: 0}
    - {metric: expired_session_count, max: 0}
    - {metric: unplanned_process_exit_count, max: 0}
