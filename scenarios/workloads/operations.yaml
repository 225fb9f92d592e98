schema_version: 1
name: operations
description: >
  12,000 players during slow disks, a clock step, lost disks, zone failures and a restart of every node.
seed: 4001
deployment: {server_core_limit: 16, bot_machine_count: 1, gateway_count: 4, worker_count: 12, zone_count: 3}
world: {side_chunks: 512, initial_cache_state: cold, initial_items_per_player: 1500, item_type_count: 64}
regions:
  entire_world: {center: [0.5, 0.5], size_chunks: [512, 512]}
  town: {center: [0.5, 0.5], size_chunks: [6, 5], containers: {count: 240, initial_items: 10000}}
  homes: {instance_count: 2500, center: uniform, size_chunks: [4, 4], containers: {count: 12, initial_items: 5000}}
groups:
  town:
    player_count: 800
    placement: {region: town, chunk_skew: {distribution: zipf, exponent: 1.2, reshuffle_period_s: 20}}
    movement: {model: random_waypoint, speed_chunks_per_s: 0.27}
    view_radius_chunks: 6
    arrivals: {process: poisson, edits_per_s: 4}
    actions: [{type: block_edit, weight: 60}, {type: container_transfer, weight: 30}, {type: trade, weight: 10}]
  builders:
    player_count: 11200
    placement: {region: homes, instance_skew: {distribution: zipf, exponent: 0.7}}
    movement: {model: random_waypoint, speed_chunks_per_s: 0.12}
    view_radius_chunks: 6
    arrivals: {process: poisson, edits_per_s: 2}
    actions: [{type: block_edit, weight: 70}, {type: container_transfer, weight: 28}, {type: trade, weight: 2, target: {group: builders}}]
machines:
  hopper_chains: {count: 2500, region: homes, topology: ring, chunk_count: 3, period_ticks: 8}
  growth_timers: {count: 100000, region: entire_world, topology: one_per_chunk, period_ticks: 1200, items_created_per_step: 1}
phases:
  - {name: warmup, duration_s: 30, measured: false}
  - {name: slow_disk, duration_s: 12}
  - {name: clock_step, duration_s: 5}
  - {name: disk_loss, duration_s: 30}
  - {name: zone_partition, duration_s: 25}
  - {name: zone_power_loss, duration_s: 30}
  - {name: rolling_restart, duration_s: 160}
faults:
  - {phase: slow_disk, offset_s: 1, type: slow_disk, fsync_delay_ms: 200, target: {roles: [lock, storage], selection: leader}, duration_s: 8}
  - {phase: clock_step, offset_s: 1, type: wall_clock_step, step_ms: 3600000, target: {selection: random_zone}, duration_s: 2}
  - {phase: disk_loss, offset_s: 1, type: disk_loss, target: {role: storage, selection: random, count: 1}, duration_s: 2}
  - {phase: zone_partition, offset_s: 1, type: partition, direction: both, target: {selection: zone_of_lock_leader}, duration_s: 8}
  - {phase: zone_power_loss, offset_s: 1, type: power_loss, target: {selection: random_zone}, duration_s: 5}
  - {phase: rolling_restart, offset_s: 1, type: rolling_restart, batch_size: 4, interval_s: 5, target: {role: worker, selection: all}}
  - {phase: rolling_restart, offset_s: 20, type: rolling_restart, batch_size: 1, interval_s: 5, target: {roles: [lock, storage, gateway], selection: all}}
pass_criteria:
  invariants: all
  limits:
    - {metric: ack_p99_ms, max: 100, phases: [slow_disk, clock_step, disk_loss], per: [phase], exclude_after_fault_s: 1}
    - {metric: ack_p99_ms, max: 200, phases: [zone_partition, zone_power_loss], per: [phase], exclude_after_fault_s: 5}
    - {metric: ack_p99_ms, max: 500, phases: [rolling_restart]}
    - {metric: redundancy_restored_s, max: 30}
    - {metric: failed_fraction, max: 0, per: [phase]}
    - {metric: expired_session_count, max: 0, phases: [slow_disk, clock_step, disk_loss, rolling_restart], per: [phase]}
    - {metric: unplanned_process_exit_count, max: 0}
  reported_metrics: [chunk_unavailable_max_ms, reconnect_p99_ms]
