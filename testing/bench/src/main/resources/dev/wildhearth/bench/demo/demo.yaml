schema_version: 1
name: demo
description: >
  100 players on a small world, with a worker pause and two leader kills.
seed: 1
deployment: {gateway_count: 2, worker_count: 2, zone_count: 3}
world: {side_chunks: 48, initial_cache_state: warm, initial_items_per_player: 1500, item_type_count: 64}
regions:
  entire_world: {center: [0.5, 0.5], size_chunks: [48, 48]}
  town: {center: [0.5, 0.5], size_chunks: [6, 5], containers: {count: 30, initial_items: 10000}}
  homes: {instance_count: 10, center: uniform, size_chunks: [4, 4], containers: {count: 12, initial_items: 5000}}
groups:
  town:
    player_count: 40
    placement: {region: town, chunk_skew: {distribution: zipf, exponent: 1.0}}
    movement: {model: random_waypoint, speed_chunks_per_s: 0.27}
    view_radius_chunks: 3
    arrivals: {process: poisson, edits_per_s: 4}
    actions:
      - {type: block_edit, weight: 60}
      - {type: container_exchange, weight: 15, target: {skew: {distribution: zipf, exponent: 1.0}}}
      - {type: container_transfer, weight: 14, target: {skew: {distribution: zipf, exponent: 1.0}}}
      - {type: trade, weight: 8, target: {group: town, min_distance_chunks: 1}}
      - {type: trade, weight: 1, target: {group: builders}}
      - {type: explosion, weight: 2, chunk_count: {distribution: weighted, values: [2, 4, 9], weights: [60, 35, 5]}, blocks_per_chunk: 40}
  builders:
    player_count: 50
    placement: {region: homes, instance_skew: {distribution: zipf, exponent: 0.6}}
    movement: {model: random_waypoint, speed_chunks_per_s: 0.12}
    view_radius_chunks: 3
    arrivals: {process: poisson, edits_per_s: 2}
    actions:
      - {type: block_edit, weight: 65}
      - {type: container_exchange, weight: 10}
      - {type: container_transfer, weight: 25}
  explorers:
    player_count: 10
    placement: {region: entire_world}
    movement: {model: straight_line, speed_chunks_per_s: 0.35, mean_turn_period_s: 60}
    view_radius_chunks: 3
    arrivals: {process: poisson, edits_per_s: 2}
    actions: [{type: block_edit, weight: 100}]
machines:
  hopper_chains: {count: 10, region: homes, topology: ring, chunk_count: {distribution: uniform, min: 2, max: 4}, period_ticks: 8}
  town_chains: {count: 4, region: town, topology: ring, chunk_count: {distribution: uniform, min: 2, max: 12}, period_ticks: 8}
  growth_timers: {count: 400, region: entire_world, topology: one_per_chunk, period_ticks: 200, items_created_per_step: 1}
phases:
  - {name: warmup, duration_s: 6, measured: false}
  - {name: worker_pause, duration_s: 8}
  - {name: leader_kill, duration_s: 12}
faults:
  - {phase: worker_pause, offset_s: 1, type: pause, target: {role: worker, selection: highest_load}, duration_s: 3}
  - {phase: leader_kill, offset_s: 0, type: kill, target: {role: lock, selection: leader}, duration_s: 2}
  - {phase: leader_kill, offset_s: 6, type: kill, target: {role: commitlog, selection: leader}, duration_s: 2}
pass_criteria:
  invariants: all
  limits:
    - {metric: saved_edit_count, min: 1, per: [action]}
    - {metric: saved_edit_count, min: 1, per: [phase]}
    - {metric: unplanned_process_exit_count, max: 0}
