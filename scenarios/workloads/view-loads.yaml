schema_version: 1
name: view-loads
description: >
  Half of 12,000 players load chunks in a different way in each phase: a login storm on uneven gateways, random
  teleports, fast travel, a teleport into one town, and a moving crowd. The residents must not notice.
seed: 1001
deployment: {total_core_limit: null, server_core_limit: null, bot_machine_count: 1, gateway_count: 4, worker_count: 12, zone_count: 3}
world: {side_chunks: 512, initial_cache_state: cold, initial_items_per_player: 1500, item_type_count: 64}
regions:
  entire_world: {center: [0.5, 0.5], size_chunks: [512, 512]}
  town: {center: [0.5, 0.5], size_chunks: [6, 5], containers: {count: 240, initial_items: 10000}}
  homes: {instance_count: 2000, center: uniform, size_chunks: [4, 4], containers: {count: 12, initial_items: 5000}}
groups:
  residents:
    player_count: 6000
    placement: {region: homes, instance_skew: {distribution: zipf, exponent: 0.6}}
    movement: {model: random_waypoint, speed_chunks_per_s: 0.12}
    view_radius_chunks: 6
    arrivals: {process: poisson, edits_per_s: 2}
    actions: [{type: block_edit, weight: 70}, {type: container_exchange, weight: 10}, {type: container_transfer, weight: 20}]
  arrivals:
    player_count: 3600
    login: {phase: login_storm, window_s: 15, gateway_weights: [5, 3, 1, 1]}
    placement: {region: homes, instance_skew: {distribution: zipf, exponent: 0.6}}
    movement: {model: random_waypoint, speed_chunks_per_s: 0.12}
    view_radius_chunks: 6
    arrivals: {process: poisson, edits_per_s: 2}
    actions: [{type: block_edit, weight: 70}, {type: container_exchange, weight: 10}, {type: container_transfer, weight: 20}]
  travelers:
    player_count: 2400
    placement: {region: homes, instance_skew: {distribution: zipf, exponent: 0.6}}
    movement: {model: random_waypoint, speed_chunks_per_s: 0.12}
    view_radius_chunks: 6
    arrivals: {process: poisson, edits_per_s: 2}
    actions: [{type: block_edit, weight: 70}, {type: container_exchange, weight: 10}, {type: container_transfer, weight: 20}]
phases:
  - {name: warmup, duration_s: 20, measured: false}
  - {name: login_storm, duration_s: 17}
  - name: random_teleports
    duration_s: 10
    overrides:
      travelers:
        movement: {model: random_teleport, region: entire_world, mean_period_s: 10}
        actions: [{type: block_edit}]
  - name: fast_travel
    duration_s: 10
    overrides:
      travelers:
        movement: {model: straight_line, speed_chunks_per_s: 1.2, mean_turn_period_s: 30}
        actions: [{type: block_edit}]
  - {name: mass_teleport, duration_s: 10, teleports: [{group: travelers, region: town, window_s: 5}]}
  - name: moving_crowd
    duration_s: 10
    overrides:
      travelers:
        movement: {model: follow_leader, speed_chunks_per_s: 1, destination: [0.8, 0.6], spread_radius_chunks: 4}
        actions: [{type: block_edit}]
faults: []
pass_criteria:
  invariants: all
  limits:
    - {metric: ack_p99_ms, max: 50, per: [phase, group]}
    - {metric: visibility_p99_ms, max: 100, per: [phase]}
    - {metric: chunk_load_p99_ms, max: 200, per: [phase]}
    - {metric: view_load_p99_ms, max: 500, per: [phase]}
    - {metric: failed_fraction, max: 0}
    - {metric: rule_rejected_fraction, max: 0.05, per: [group, action]}
    - {metric: ticks_per_s, min: 19.9}
    - {metric: expired_session_count, max: 0}
    - {metric: unplanned_process_exit_count, max: 0}
  reported_metrics: [saved_edits_per_s, server_cpu_cores, egress_bytes_per_player_s]
