schema_version: 1
name: factories
description: >
  Long, synchronized, reversed and converging machine chains across areas, whose containers players also use.
seed: 2001
deployment: {gateway_count: 1, worker_count: 3, zone_count: 3, bot_machine_count: 1}
world: {side_chunks: 256, initial_cache_state: cold, initial_items_per_player: 1500, item_type_count: 64}
regions:
  homes: {instance_count: 625, center: uniform, size_chunks: [4, 4], containers: {count: 12, initial_items: 5000}}
  factories: {center: [0.5, 0.5], size_chunks: [128, 128]}
groups:
  builders:
    player_count: 2200
    placement: {region: homes, instance_skew: {distribution: zipf, exponent: 0.8}}
    movement: {model: random_waypoint, speed_chunks_per_s: 0.12}
    view_radius_chunks: 1
    arrivals: {process: poisson, edits_per_s: 2}
    actions: [{type: block_edit, weight: 70}, {type: container_transfer, weight: 30}]
  engineers:
    player_count: 800
    placement: {region: factories}
    movement: {model: random_waypoint, speed_chunks_per_s: 0.27}
    view_radius_chunks: 1
    arrivals: {process: poisson, edits_per_s: 2}
    actions:
      - {type: block_edit, weight: 50}
      - {type: container_exchange, weight: 50, target: {selection: nearest_machine_container}}
machines:
  hopper_chains: {count: 625, region: homes, topology: ring, chunk_count: 3, period_ticks: 8}
  long_lines: {count: 100, region: factories, topology: line, chunk_count: {distribution: uniform, min: 16, max: 64}, period_ticks: 8, reversed_pair_fraction: 0.5}
  synchronized_rings: {count: 500, region: factories, topology: ring, chunk_count: {distribution: uniform, min: 4, max: 12}, period_ticks: 8, synchronized: true}
  collectors: {count: 200, region: factories, topology: shared_output, chunk_count: 8, chains_per_output: 10, period_ticks: 4, items_created_per_step: 1}
phases:
  - {name: warmup, duration_s: 20, measured: false}
  - {name: steady, duration_s: 20}
pass_criteria:
  invariants: all
  limits:
    - {metric: ack_p99_ms, max: 100, per: [phase, group, action]}
    - {metric: lock_wait_p99_ms, max: 50, groups: [builders, engineers], per: [phase, group, action]}
    - {metric: outcome_max_ms, max: 1000}
    - {metric: ticks_per_s, min: 19.9}
    - {metric: failed_fraction, max: 0}
    - {metric: expired_session_count, max: 0}
