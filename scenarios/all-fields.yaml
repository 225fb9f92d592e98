schema_version: 1
name: all-fields
description: >
  A small run that uses every movement model, arrival process, action, client option, machine topology and fault type.
seed: 2
deployment: {gateway_count: 3, worker_count: 3, zone_count: 3, bot_machine_count: 1, inter_zone_round_trip_ms: 2, total_core_limit: 8, server_core_limit: null}
resources: {server_memory_limit_gib: 16}
world: {side_chunks: {full: 128, one_machine: 64}, chunk_bytes: {distribution: lognormal, mean: 12000, sigma: 1, max: 900000}, stored_as: edited, initial_cache_state: cold, initial_items_per_player: 1500, item_type_count: 16}
regions:
  entire_world: {center: [0.5, 0.5], size_chunks: [64, 64]}
  town: {center: [0.5, 0.5], size_chunks: [6, 5], chunk_bytes: {distribution: uniform, min: 32768, max: 98304}, containers: {count: 60, initial_items: 10000}}
  vault: {center: [0.2, 0.8], size_chunks: [2, 1], containers: {count: 2, initial_items: 0, unique_item_count: 30}}
  homes: {center: uniform, size_chunks: [4, 4], instance_count: 20, containers: {count: 6, initial_items: 5000}}
groups:
  traders:
    player_count: 30
    placement: {region: town, chunk_skew: {distribution: zipf, exponent: 1.2, reshuffle_period_s: 10}}
    view_radius_chunks: 3
    movement: {model: random_waypoint, speed_chunks_per_s: 0.3}
    arrivals: {process: poisson, edits_per_s: {distribution: lognormal, mean: 2, sigma: 0.5, max: 6}}
    actions:
      - {type: trade, weight: 2, item_count: {distribution: uniform, min: 1, max: 3}, reciprocal_probability: 0.5}
      - {type: trade, weight: 1, target: {group: builders, min_distance_chunks: 2}, accept_delay_s: {distribution: uniform, min: 1, max: 3}}
      - {type: container_exchange, weight: 2, target: {selection: nearest}}
      - {type: container_exchange, weight: 1, target: {selection: nearest_machine_container}}
      - {type: container_withdraw, weight: 1, source: {skew: {distribution: zipf, exponent: 1}}}
  builders:
    player_count: 30
    placement: {region: homes, instance_skew: {distribution: zipf, exponent: 0.6}}
    view_radius_chunks: 2
    movement: {model: stationary}
    arrivals: {process: on_off, edits_per_s: 6, mean_on_s: 2, mean_off_s: 4}
    actions:
      - {type: block_edit, weight: 5}
      - {type: container_transfer, weight: 2, source: {selection: initial_region_instance}, target: {region: homes, min_distance_chunks: 8, max_distance_chunks: 40}}
      - {type: explosion, weight: 1, chunk_count: {distribution: weighted, values: [1, 4, 25], weights: [5, 4, 1]}, blocks_per_chunk: 60}
  unreliable:
    player_count: 20
    placement: {region: town}
    view_radius_chunks: 3
    login: {phase: healthy, window_s: 2, gateway_weights: [3, 1, 0]}
    movement: {model: straight_line, speed_chunks_per_s: 0.5, mean_turn_period_s: 10}
    arrivals: {process: periodic, edits_per_s: 2, synchronized: true}
    actions: [{type: block_edit}]
    client:
      round_trip_ms: {distribution: uniform, min: 20, max: 120}
      mean_session_s: 15
      half_open_disconnect_fraction: 0.5
      duplicate_send_probability: 0.1
      disconnect_before_ack_probability: 0.02
      conflicting_spend_probability: 0.03
      slow_reader: {fraction: 0.2, bytes_per_s: 100000, stall_s: 2, stall_period_s: 15}
  spectators:
    player_count: 6
    placement: {region: entire_world}
    view_radius_chunks: 4
    movement: {model: random_teleport, region: entire_world, mean_period_s: 3}
    arrivals: {process: none}
    client: {downlink_bytes_per_s: {distribution: uniform, min: 400000, max: 2000000}}
  abusers:
    player_count: 1
    placement: {region: homes}
    view_radius_chunks: 1
    login: {phase: restart}
    abuse: distant_explosions
machines:
  lines: {count: 8, region: town, topology: line, chunk_count: 6, period_ticks: 10, reversed_pair_fraction: 0.5}
  rings: {count: 10, region: homes, topology: ring, chunk_count: 3, period_ticks: 10, synchronized: true}
  collectors: {count: 8, region: entire_world, topology: shared_output, chunk_count: 10, chains_per_output: 4, period_ticks: 20, items_created_per_step: 1}
  crops: {count: 1000, region: entire_world, topology: one_per_chunk, chunk_count: 1, period_ticks: 200, items_created_per_step: 1}
phases:
  - {name: warmup, duration_s: 4, measured: false}
  - name: healthy
    duration_s: 8
    bursts:
      - {offset_s: 5, window_ms: 500, groups: [traders, builders], player_count: 20, action: {type: container_withdraw, target: {region: vault}}}
  - name: migration
    duration_s: 8
    overrides:
      traders:
        rate_multiplier: 2
        movement: {model: follow_leader, speed_chunks_per_s: 2, destination: [0.8, 0.5], spread_radius_chunks: 3}
        actions: [{type: block_edit}]
    teleports: [{group: builders, region: town, window_s: 2}]
  - {name: process_faults, duration_s: 24}
  - {name: disk_faults, duration_s: 30}
  - {name: restart, duration_s: 20}
faults:
  - {phase: process_faults, offset_s: 0, type: wall_clock_step, step_ms: -30000, target: {roles: [worker, lock], selection: random, count: 1}, duration_s: 2}
  - {phase: process_faults, offset_s: 3, type: pause, target: {role: worker, selection: highest_load, count: 1}, duration_s: 3}
  - {phase: process_faults, offset_s: 7, type: partition, direction: outbound, target: {role: worker, selection: previous_target}, duration_s: 2}
  - {phase: process_faults, offset_s: 11, type: partition, direction: both, isolate_each: false, target: {selection: zone_of_lock_leader}, duration_s: 3}
  - {phase: process_faults, offset_s: 17, type: kill, target: {roles: [lock, storage, worker, gateway], selection: random_zone}, duration_s: 1}
  - {phase: process_faults, offset_s: 21, type: slow_network, delay_ms: 60, target: {role: commitlog, selection: leader}, duration_s: 3}
  - {phase: process_faults, offset_s: 21, type: cpu_throttle, running_ms: 40, stopped_ms: 60, target: {role: worker, selection: highest_load}, duration_s: 3}
  - {phase: disk_faults, offset_s: 1, type: slow_disk, fsync_delay_ms: 200, target: {role: commitlog, selection: leader, count: 1}, duration_s: 3}
  - {phase: disk_faults, offset_s: 5, type: disk_loss, target: {role: storage, selection: random, count: 1}, duration_s: 1}
  - {phase: disk_faults, offset_s: 18, type: disk_rollback, target: {role: storage, selection: previous_target}, duration_s: 1}
  - {phase: disk_faults, offset_s: 24, type: power_loss, target: {role: lock, selection: leader, count: 1}, duration_s: 1}
  - {phase: restart, offset_s: 0, type: rolling_restart, batch_size: 1, interval_s: 3, target: {role: worker, selection: all}}
pass_criteria:
  invariants: all
  limits:
    - {metric: saved_edit_count, min: 1, groups: [traders, builders, unreliable, lines, rings, collectors, crops], per: [group, action]}
    - {metric: offer_ack_p50_ms, max: 200, phases: [healthy]}
    - {metric: failed_fraction, max: 0, groups: [traders, builders]}
    - {metric: rule_rejected_fraction, max: 0.05, per: [group]}
    - {metric: ack_p50_ms, max: 200, phases: [healthy], actions: [explosion], per: [chunk_count]}
    - {metric: ack_p50_ms, max: 200, phases: [disk_faults, restart], groups: [builders], per: [phase], exclude_after_fault_s: 2}
    - {metric: saved_rate_ratio, min: 0.5, phases: [restart], reference_phase: healthy}
    - {metric: redundancy_restored_s, max: 60}
    - {metric: store_transfer_bytes, max: 0, phases: [healthy]}
    - {metric: view_load_p50_ms, max: {full: 500, one_machine: null}}
    - {metric: unplanned_process_exit_count, max: 0}
  reported_metrics: [chunk_unavailable_max_ms, stale_writes_rejected]
