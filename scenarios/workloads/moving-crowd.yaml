schema_version: 1
name: moving-crowd
description: >
  Synchronized players, 500 of whom withdraw one unique item at once. The crowd then walks across the homes.
seed: 2001
deployment: {gateway_count: 1, worker_count: 3, zone_count: 3, bot_machine_count: 1}
world: {side_chunks: 256, initial_cache_state: cold, initial_items_per_player: 1500, item_type_count: 64}
regions:
  homes: {instance_count: 625, center: uniform, size_chunks: [4, 4], containers: {count: 12, initial_items: 5000}}
  town: {center: [0.5, 0.5], size_chunks: [6, 5], containers: {count: 240, initial_items: 10000}}
  vault: {center: [0.2, 0.8], size_chunks: [1, 1], containers: {count: 1, initial_items: 0, unique_item_count: 1}}
groups:
  builders:
    player_count: 2200
    placement: {region: homes, instance_skew: {distribution: zipf, exponent: 0.8}}
    movement: {model: random_waypoint, speed_chunks_per_s: 0.12}
    view_radius_chunks: 1
    arrivals: {process: poisson, edits_per_s: 2}
    actions: [{type: block_edit, weight: 70}, {type: container_transfer, weight: 30}]
  crowd:
    player_count: 800
    placement: {region: town}
    movement: {model: random_waypoint, speed_chunks_per_s: 0.27}
    view_radius_chunks: 1
    arrivals: {process: periodic, edits_per_s: 4, synchronized: true}
    actions:
      - {type: block_edit, weight: 60}
      - {type: container_transfer, weight: 25}
      - {type: trade, weight: 15}
machines:
  hopper_chains: {count: 625, region: homes, topology: ring, chunk_count: 3, period_ticks: 8}
phases:
  - {name: warmup, duration_s: 20, measured: false}
  - {name: synchronized, duration_s: 6}
  - name: burst
    duration_s: 5
    bursts:
      - {offset_s: 1, window_ms: 50, groups: [crowd, builders], player_count: 500, action: {type: container_withdraw, target: {region: vault}}}
  - name: migration
    duration_s: 25
    overrides:
      crowd:
        movement: {model: follow_leader, speed_chunks_per_s: 1, destination: [0.9, 0.6], spread_radius_chunks: 3}
        actions:
          - {type: block_edit, weight: 85}
          - {type: trade, weight: 12, target: {group: crowd}}
          - {type: explosion, weight: 3, chunk_count: 4, blocks_per_chunk: 40}
pass_criteria:
  invariants: all
  limits:
    - {metric: ack_p99_ms, max: 100, per: [phase, group, action]}
    - {metric: lock_wait_p99_ms, max: 50, groups: [builders, crowd], per: [phase, group, action]}
    - {metric: outcome_max_ms, max: 1000}
    - {metric: ticks_per_s, min: 19.9}
    - {metric: failed_fraction, max: 0}
    - {metric: expired_session_count, max: 0}
