schema_version: 1
name: survival
description: >
  The standard load on the ground, with 30,000 zombies, 1,000 carts, combat and contested pickups.
  Add --plugin with the jar of examples/survival.
seed: 1001
deployment:
  total_core_limit: {full: null, one_machine: 32}
  server_core_limit: {full: null, one_machine: 20}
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
plugin:
  bot_class: dev.wildhearth.examples.survival.SurvivalBot
  rules:
    drop: {id: 1809}
    pick_up: {id: 1801}
    attack: {id: 1802, creates: {71800: 1}}
    build_cart: {id: 1804, destroys: {8: 5}}
    push_cart: {id: 1805}
    deposit: {id: 1806}
    withdraw: {id: 1807}
    expire_drop: {id: 1810, destroys: {any: 10000}}
  setup:
    - {name: spawn_zombie, count: 168, group: town}
    - {name: spawn_zombie, count: 26832, group: builders}
    - {name: spawn_zombie, count: 3000, group: carters}
# Each group keeps its standard actions at their rates, and has the plug-in's besides.
groups:
  town:
    player_count: 800
    placement: {region: town, chunk_skew: {distribution: zipf, exponent: 1.0}, on_ground: true}
    movement: {model: random_waypoint, speed_chunks_per_s: 0.27}
    view_radius_chunks: 6
    arrivals: {process: poisson, edits_per_s: 4.2}
    actions:
      - {type: block_edit, weight: 60}
      - {type: container_exchange, weight: 15, target: {skew: {distribution: zipf, exponent: 1.0}}}
      - {type: container_transfer, weight: 14, target: {skew: {distribution: zipf, exponent: 1.0}}}
      - {type: trade, weight: 8, target: {group: town, min_distance_chunks: 1}}
      - {type: trade, weight: 1, target: {group: builders}}
      - {type: explosion, weight: 2, chunk_count: {distribution: weighted, values: [2, 4, 9], weights: [60, 35, 5]}, blocks_per_chunk: 40}
      - {type: plugin, name: hunt, weight: 1}
      - {type: plugin, name: gather, weight: 4}
  builders:
    player_count: 9000
    placement: {region: homes, instance_skew: {distribution: zipf, exponent: 0.6}, on_ground: true}
    movement: {model: random_waypoint, speed_chunks_per_s: 0.12}
    view_radius_chunks: 6
    arrivals: {process: poisson, edits_per_s: 2.16}
    actions:
      - {type: block_edit, weight: 65}
      - {type: container_exchange, weight: 10}
      - {type: container_transfer, weight: 22}
      - {type: trade, weight: 2, target: {group: builders}}
      - {type: explosion, weight: 1, chunk_count: {distribution: uniform, min: 2, max: 4}, blocks_per_chunk: 40}
      - {type: plugin, name: hunt, weight: 4}
      - {type: plugin, name: gather, weight: 4}
  carters:
    player_count: 1000
    placement: {region: homes, instance_skew: {distribution: zipf, exponent: 0.6}, on_ground: true}
    movement: {model: random_waypoint, speed_chunks_per_s: 0.12}
    view_radius_chunks: 6
    arrivals: {process: poisson, edits_per_s: 2.66}
    actions:
      - {type: block_edit, weight: 65}
      - {type: container_exchange, weight: 10}
      - {type: container_transfer, weight: 22}
      - {type: trade, weight: 2, target: {group: builders}}
      - {type: explosion, weight: 1, chunk_count: {distribution: uniform, min: 2, max: 4}, blocks_per_chunk: 40}
      - {type: plugin, name: hunt, weight: 4}
      - {type: plugin, name: gather, weight: 4}
      - {type: plugin, name: haul, weight: 25}
  explorers:
    player_count: 1200
    placement: {region: entire_world, on_ground: true}
    movement: {model: straight_line, speed_chunks_per_s: 0.35, mean_turn_period_s: 60}
    view_radius_chunks: 6
    arrivals: {process: poisson, edits_per_s: 2}
    actions: [{type: block_edit, weight: 100}]
machines:
  hopper_chains: {count: 2500, region: homes, topology: ring, chunk_count: {distribution: uniform, min: 2, max: 4}, period_ticks: 8, synchronized: false}
  town_chains: {count: 100, region: town, topology: ring, chunk_count: {distribution: uniform, min: 2, max: 12}, period_ticks: 8, synchronized: false}
  growth_timers: {count: 200000, region: farmland, topology: one_per_chunk, chunk_count: 1, period_ticks: 1200, synchronized: false, items_created_per_step: 1}
phases:
  - {name: warmup, duration_s: {full: 90, one_machine: 30}, measured: false}
  - {name: steady, duration_s: {full: 300, one_machine: 60}}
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
    - {metric: rule_rejected_fraction, max: 0.05, per: [group, action], actions: [block_edit, container_exchange, container_transfer, trade, explosion, machine_step, attack, drop, push_cart, withdraw]}
    # Only one of the competitors gets a drop.
    - {metric: rule_rejected_fraction, min: 0.05, max: 0.9, groups: [town], actions: [pick_up]}
    - {metric: expired_session_count, max: 0}
    - {metric: unplanned_process_exit_count, max: 0}
    - {metric: rule_rejected_fraction, max: 0, actions: [deposit]}
    - {metric: entity_view_error_count, max: 0}
    - {metric: entity_commits_per_mob_s, max: 0.5}
    - {metric: entity_bytes_per_player_s, max: 10000, groups: [town]}
    - {metric: entity_commit_drift_ratio, min: 0.9}
  reported_metrics: [entity_steps_per_s, entity_commits_per_s, entity_commits_per_mob_s, visible_entity_count, entity_bytes_per_player_s, saved_edits_per_s, server_cpu_cores, server_memory_gib, disk_bytes_per_edit, egress_bytes_per_player_s]
