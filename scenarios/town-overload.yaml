schema_version: 1
name: town-overload
description: >
  For 8 s the town offers only large explosions, at three times its normal rate.
seed: 1001
deployment:
  total_core_limit: null
  server_core_limit: null
  bot_machine_count: 1
  gateway_count: 2
  worker_count: 4
  zone_count: 3
resources: {server_memory_limit_gib: 14}
world:
  side_chunks: 96
  initial_cache_state: cold
  initial_items_per_player: 1500
  item_type_count: 64
regions:
  entire_world: {center: [0.5, 0.5], size_chunks: [96, 96]}
  town: {center: [0.5, 0.5], size_chunks: [6, 5], containers: {count: 240, initial_items: 10000}}
  homes: {instance_count: 80, center: uniform, size_chunks: [4, 4], containers: {count: 12, initial_items: 5000}}
  outskirts: {center: [0.15, 0.5], size_chunks: [24, 80]}
  farmland: {center: [0.5, 0.5], size_chunks: [80, 80]}
groups:
  town:
    player_count: 800
    placement: {region: town, chunk_skew: {distribution: zipf, exponent: 1.0}}
    movement: {model: random_waypoint, speed_chunks_per_s: 0.27}
    view_radius_chunks: 0
    arrivals: {process: poisson, edits_per_s: 4}
    actions:
      - {type: block_edit, weight: 60}
      - {type: container_exchange, weight: 15, target: {skew: {distribution: zipf, exponent: 1.0}}}
      - {type: container_transfer, weight: 14, target: {skew: {distribution: zipf, exponent: 1.0}}}
      - {type: trade, weight: 8, target: {group: town, min_distance_chunks: 1}}
      - {type: trade, weight: 1, target: {group: builders}}
      - {type: explosion, weight: 2, chunk_count: {distribution: weighted, values: [2, 4, 9], weights: [60, 35, 5]}, blocks_per_chunk: 40}
  builders:
    player_count: 320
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
  distant:
    player_count: 100
    placement: {region: outskirts}
    movement: {model: random_waypoint, speed_chunks_per_s: 0.12}
    view_radius_chunks: 6
    arrivals: {process: poisson, edits_per_s: 2}
    actions: [{type: block_edit}]
  explorers:
    player_count: 40
    placement: {region: entire_world}
    movement: {model: straight_line, speed_chunks_per_s: 0.35, mean_turn_period_s: 60}
    view_radius_chunks: 6
    arrivals: {process: poisson, edits_per_s: 2}
    actions: [{type: block_edit, weight: 100}]
machines:
  hopper_chains: {count: 80, region: homes, topology: ring, chunk_count: {distribution: uniform, min: 2, max: 4}, period_ticks: 8, synchronized: false}
  town_chains: {count: 100, region: town, topology: ring, chunk_count: {distribution: uniform, min: 2, max: 12}, period_ticks: 8, synchronized: false}
  growth_timers: {count: 6000, region: farmland, topology: one_per_chunk, chunk_count: 1, period_ticks: 1200, synchronized: false, items_created_per_step: 1}
phases:
  - {name: warmup, duration_s: 20, measured: false}
  - {name: normal, duration_s: 6}
  - name: overload
    duration_s: 8
    overrides:
      town: {rate_multiplier: 3, actions: [{type: explosion, weight: 1, chunk_count: 4, blocks_per_chunk: 200}]}
  - {name: drain, duration_s: 2, measured: false}
  - {name: recovered, duration_s: 8}
pass_criteria:
  invariants: all
  limits:
    - {metric: saved_rate_ratio, min: 1, phases: [overload], groups: [town], reference_phase: normal}
    - {metric: ack_p99_ms, max: 100, phases: [overload], groups: [builders, distant], per: [group]}
    - {metric: ack_p99_ms, max: 200, phases: [recovered], groups: [town]}
