schema_version: 1
name: survival-faults
description: >
  The load of survival.yaml, with the failures of faults.yaml. Add --plugin with the jar of examples/survival.
seed: 1004
deployment:
  total_core_limit: {full: null, one_machine: 32}
  server_core_limit: null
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
  - {name: warmup, duration_s: {full: 90, one_machine: 70}, measured: false}
  - {name: lock_failover, duration_s: 15}
  - {name: lock_leader_pause, duration_s: 15}
  - {name: zombie_writer, duration_s: 15}
  - {name: commitlog_failover, duration_s: 15}
  - {name: chunkstore_failure, duration_s: 15}
  - {name: gateway_failure, duration_s: 20}
  - {name: lock_quorum_loss, duration_s: 15}
  - {name: recovery, duration_s: 15}
faults:
  - {phase: lock_failover, offset_s: 2, type: kill, target: {role: lock, selection: leader, count: 1}, duration_s: 4}
  - {phase: lock_leader_pause, offset_s: 2, type: pause, target: {role: lock, selection: leader, count: 1}, duration_s: 4}
  - {phase: zombie_writer, offset_s: 2, type: pause, target: {role: worker, selection: highest_load, count: 1}, duration_s: 3}
  - {phase: commitlog_failover, offset_s: 2, type: kill, target: {role: commitlog, selection: leader, count: 1}, duration_s: 4}
  - {phase: chunkstore_failure, offset_s: 2, type: kill, target: {role: chunkstore, selection: highest_load, count: 1}, duration_s: 4}
  - {phase: gateway_failure, offset_s: 2, type: kill, target: {role: gateway, selection: random, count: 1}, duration_s: 4}
  - {phase: lock_quorum_loss, offset_s: 2, type: partition, direction: both, isolate_each: true, target: {role: lock, selection: all}, duration_s: 4}
pass_criteria:
  invariants: all
  limits:
    - {metric: outstanding_leases_at_fault, min: 200000, phases: [lock_failover]}
    - {metric: expired_session_count, max: 0, phases: [lock_failover, lock_leader_pause, commitlog_failover, chunkstore_failure, gateway_failure, lock_quorum_loss]}
    - {metric: chunk_unavailable_max_ms, max: 1000, phases: [lock_failover, lock_leader_pause, commitlog_failover], per: [phase]}
    - {metric: chunk_unavailable_max_ms, max: 2000, phases: [zombie_writer]}
    - {metric: ack_p99_ms, max: 100, phases: [chunkstore_failure, recovery], per: [phase, group]}
    - {metric: reconnect_p99_ms, max: 3000, phases: [gateway_failure]}
    - {metric: recovery_s, max: 2, phases: [zombie_writer, commitlog_failover, lock_quorum_loss], per: [phase]}
    - {metric: failed_fraction, max: 0}
    - {metric: unplanned_process_exit_count, max: 0}
    - {metric: rule_rejected_fraction, max: 0, actions: [deposit]}
    - {metric: entity_view_error_count, max: 0}
    - {metric: entity_commits_per_mob_s, max: 0.5}
    - {metric: entity_bytes_per_player_s, max: 10000, groups: [town]}
  reported_metrics: [entity_steps_per_s, entity_commits_per_s, entity_commits_per_mob_s, visible_entity_count, entity_bytes_per_player_s, peak_lock_requests_per_s, stale_writes_rejected]
