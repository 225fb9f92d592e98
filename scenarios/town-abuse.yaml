schema_version: 1
name: town-abuse
description: >
  The load of town.yaml, first alone and then beside 20 ordinary accounts that try to exhaust the servers.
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
  farmland: {center: [0.5, 0.5], size_chunks: [80, 80]}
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
  explorers:
    player_count: 40
    placement: {region: entire_world}
    movement: {model: straight_line, speed_chunks_per_s: 0.35, mean_turn_period_s: 60}
    view_radius_chunks: 6
    arrivals: {process: poisson, edits_per_s: 2}
    actions: [{type: block_edit, weight: 100}]
  bombers:
    player_count: 5
    placement: {region: town}
    login: {phase: abuse}
    abuse: distant_explosions
  reconnectors:
    player_count: 5
    placement: {region: town}
    login: {phase: abuse}
    abuse: repeated_logins
  flooders:
    player_count: 5
    placement: {region: town}
    login: {phase: abuse}
    abuse: unknown_fields
  conveyor_builders:
    player_count: 5
    placement: {region: town}
    login: {phase: abuse}
    abuse: conveyor_building
machines:
  hopper_chains: {count: 80, region: homes, topology: ring, chunk_count: {distribution: uniform, min: 2, max: 4}, period_ticks: 8, synchronized: false}
  town_chains: {count: 100, region: town, topology: ring, chunk_count: {distribution: uniform, min: 2, max: 12}, period_ticks: 8, synchronized: false}
  growth_timers: {count: 6000, region: farmland, topology: one_per_chunk, chunk_count: 1, period_ticks: 1200, synchronized: false, items_created_per_step: 1}
phases:
  - {name: warmup, duration_s: 45, measured: false}
  - {name: baseline, duration_s: 40}
  - {name: abuse, duration_s: 40}
faults: []
pass_criteria:
  invariants: all
  limits:
    - {metric: ack_p99_ratio, max: 1.25, phases: [abuse], reference_phase: baseline, groups: [town, builders, explorers], per: [group]}
    - {metric: ack_p99_ms, max: 50, groups: [town, builders, explorers], per: [phase, group]}
    - {metric: visibility_p999_ms, max: 200, per: [phase]}
    - {metric: failed_fraction, max: 0}
    - {metric: rule_rejected_fraction, max: 0.05, per: [group, action]}
    - {metric: expired_session_count, max: 0}
    - {metric: unplanned_process_exit_count, max: 0}
  reported_metrics: [saved_edits_per_s, server_cpu_cores]
