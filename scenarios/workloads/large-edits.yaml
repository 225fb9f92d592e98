schema_version: 1
name: large-edits
description: >
  A town of 3 MB chunks and depots of 512 KB chunks, then far transfers to the depots, then explosions of 25 to 200 chunks.
seed: 2001
deployment: {gateway_count: 1, worker_count: 3, zone_count: 3, bot_machine_count: 1}
world: {side_chunks: 256, initial_cache_state: cold, initial_items_per_player: 1500, item_type_count: 64}
regions:
  homes: {instance_count: 625, center: uniform, size_chunks: [4, 4], containers: {count: 12, initial_items: 5000}}
  town: {center: [0.5, 0.5], size_chunks: [6, 5], chunk_bytes: 3000000, containers: {count: 240, initial_items: 10000}}
  depots: {instance_count: 30, center: uniform, size_chunks: [2, 2], chunk_bytes: 524288, containers: {count: 4, initial_items: 5000}}
  quarry: {center: [0.5, 0.5], size_chunks: [64, 64]}
groups:
  builders:
    player_count: 2200
    placement: {region: homes, instance_skew: {distribution: zipf, exponent: 0.8}}
    movement: {model: random_waypoint, speed_chunks_per_s: 0.12}
    view_radius_chunks: 1
    arrivals: {process: poisson, edits_per_s: 2}
    actions: [{type: block_edit, weight: 70}, {type: container_transfer, weight: 30}]
  crowd:
    player_count: 600
    placement: {region: town}
    movement: {model: random_waypoint, speed_chunks_per_s: 0.27}
    view_radius_chunks: 1
    arrivals: {process: poisson, edits_per_s: 4}
    actions:
      - {type: block_edit, weight: 60}
      - {type: container_transfer, weight: 25}
      - {type: trade, weight: 15}
  miners:
    player_count: 40
    placement: {region: quarry}
    movement: {model: random_waypoint, speed_chunks_per_s: 0.27}
    view_radius_chunks: 1
    arrivals: {process: poisson, edits_per_s: 0.25}
    actions:
      - {type: block_edit}
machines:
  hopper_chains: {count: 625, region: homes, topology: ring, chunk_count: 3, period_ticks: 8}
phases:
  - {name: warmup, duration_s: 20, measured: false}
  - {name: large_chunks, duration_s: 6}
  - name: far_transfers
    duration_s: 10
    overrides:
      builders:
        actions: [{type: block_edit, weight: 97}, {type: container_transfer, weight: 3, target: {region: depots}}]
  - name: explosions
    duration_s: 20
    overrides:
      miners:
        actions: [{type: explosion, chunk_count: {distribution: weighted, values: [25, 64, 200], weights: [6, 3, 1]}, blocks_per_chunk: 60}]
pass_criteria:
  invariants: all
  limits:
    - {metric: ack_p99_ms, max: 100, per: [phase, group, action]}
    - {metric: lock_wait_p99_ms, max: 50, groups: [builders, crowd, miners], per: [phase, group, action]}
    - {metric: outcome_max_ms, max: 1000}
    - {metric: ticks_per_s, min: 19.9}
    - {metric: failed_fraction, max: 0}
    - {metric: expired_session_count, max: 0}
