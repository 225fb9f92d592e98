schema_version: 1
name: store_outage
description: >
  All stores of one partition are down for 20 s, and the rest of the world continues. Run it with --chunk-stores 9.
seed: 3009
deployment: {gateway_count: 2, worker_count: 4, zone_count: 3}
world: {side_chunks: 64, initial_cache_state: warm, initial_items_per_player: 1500, item_type_count: 64}
regions:
  entire_world: {center: [0.5, 0.5], size_chunks: [64, 64]}
  town: {center: [0.5, 0.5], size_chunks: [6, 5], containers: {count: 30, initial_items: 10000, unique_item_count: 1}}
  homes: {instance_count: 40, center: uniform, size_chunks: [4, 4], containers: {count: 12, initial_items: 5000}}
groups:
  town:
    player_count: 60
    placement: {region: town, chunk_skew: {distribution: zipf, exponent: 1.0}}
    movement: {model: random_waypoint, speed_chunks_per_s: 0.27}
    view_radius_chunks: 3
    arrivals: {process: poisson, edits_per_s: 3}
    actions:
      - {type: block_edit, weight: 50}
      - {type: container_exchange, weight: 15, target: {skew: {distribution: zipf, exponent: 1.0}}}
      - {type: container_transfer, weight: 20, target: {skew: {distribution: zipf, exponent: 1.0}}}
      - {type: trade, weight: 8, target: {group: town, min_distance_chunks: 1}}
      - {type: trade, weight: 5, target: {group: builders}}
      - {type: explosion, weight: 2, chunk_count: {distribution: uniform, min: 2, max: 9}, blocks_per_chunk: 40}
  builders:
    player_count: 200
    placement: {region: homes, instance_skew: {distribution: zipf, exponent: 0.6}}
    movement: {model: random_waypoint, speed_chunks_per_s: 0.12}
    view_radius_chunks: 3
    arrivals: {process: poisson, edits_per_s: 1}
    actions:
      - {type: block_edit, weight: 65}
      - {type: container_exchange, weight: 10}
      - {type: container_transfer, weight: 25}
  explorers:
    player_count: 40
    placement: {region: entire_world}
    movement: {model: straight_line, speed_chunks_per_s: 0.35, mean_turn_period_s: 60}
    view_radius_chunks: 3
    arrivals: {process: poisson, edits_per_s: 1}
    actions: [{type: block_edit, weight: 100}]
machines:
  hopper_chains: {count: 40, region: homes, topology: ring, chunk_count: {distribution: uniform, min: 2, max: 4}, period_ticks: 8}
  town_chains: {count: 4, region: town, topology: ring, chunk_count: {distribution: uniform, min: 2, max: 12}, period_ticks: 8}
  growth_timers: {count: 2000, region: entire_world, topology: one_per_chunk, period_ticks: 1200, items_created_per_step: 1}
phases:
  - {name: warmup, duration_s: 10, measured: false}
  - {name: no_fault, duration_s: 10}
  - {name: outage, duration_s: 20}
  - {name: restart, duration_s: 15}
  - {name: recovery, duration_s: 10}
faults:
  - {phase: outage, type: kill, target: {selection: stores_of_partition}, duration_s: 20}
pass_criteria:
  invariants: all
  limits:
    - {metric: saved_edit_count, min: 1, per: [group, action]}
    - {metric: saved_rate_ratio, min: 0.5, phases: [outage], reference_phase: no_fault}
    - {metric: failed_fraction, max: 0, phases: [no_fault, recovery]}
    - {metric: unplanned_process_exit_count, max: 0}
  reported_metrics: [failed_fraction, chunk_unavailable_max_ms]
