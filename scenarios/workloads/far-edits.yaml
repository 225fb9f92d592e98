schema_version: 1
name: far-edits
description: >
  Four towns with a changing skew, then transfers and reciprocal trades between towns, between homes, and from homes to towns.
seed: 2001
deployment: {gateway_count: 1, worker_count: 3, zone_count: 3, bot_machine_count: 1}
world: {side_chunks: 256, initial_cache_state: cold, initial_items_per_player: 1500, item_type_count: 64}
regions:
  homes: {instance_count: 625, center: uniform, size_chunks: [4, 4], containers: {count: 12, initial_items: 5000}}
  towns: {instance_count: 4, center: uniform, size_chunks: [5, 5], containers: {count: 100, initial_items: 10000}}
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
    placement: {region: towns, chunk_skew: {distribution: zipf, exponent: 1.4, reshuffle_period_s: 5}}
    movement: {model: random_waypoint, speed_chunks_per_s: 0.27}
    view_radius_chunks: 1
    arrivals: {process: poisson, edits_per_s: 4}
    actions:
      - {type: block_edit, weight: 60}
      - {type: container_transfer, weight: 25}
      - {type: trade, weight: 15}
machines:
  hopper_chains: {count: 625, region: homes, topology: ring, chunk_count: 3, period_ticks: 8}
phases:
  - {name: warmup, duration_s: 20, measured: false}
  - {name: local, duration_s: 6}
  - name: between_towns
    duration_s: 10
    overrides:
      crowd:
        actions:
          - {type: block_edit, weight: 70}
          - {type: container_transfer, weight: 15, target: {region: towns, min_distance_chunks: 10}}
          - {type: trade, weight: 15, reciprocal_probability: 0.5, target: {group: crowd, min_distance_chunks: 10}}
  - name: homes_to_towns
    duration_s: 10
    overrides:
      builders:
        actions:
          - {type: block_edit, weight: 90}
          - {type: container_transfer, weight: 10, target: {region: towns, skew: {distribution: zipf, exponent: 1.1}}}
  - name: between_homes
    duration_s: 15
    overrides:
      builders:
        actions:
          - {type: block_edit, weight: 80}
          - {type: container_transfer, weight: 15, target: {region: homes, min_distance_chunks: 32, skew: {distribution: zipf, exponent: 0.9}}}
          - {type: trade, weight: 5, reciprocal_probability: 0.5, target: {group: builders, skew: {distribution: zipf, exponent: 0.8}}}
pass_criteria:
  invariants: all
  limits:
    - {metric: ack_p99_ms, max: 100, per: [phase, group, action]}
    - {metric: lock_wait_p99_ms, max: 50, groups: [builders, crowd], per: [phase, group, action]}
    - {metric: outcome_max_ms, max: 1000}
    - {metric: ticks_per_s, min: 19.9}
    - {metric: failed_fraction, max: 0}
    - {metric: expired_session_count, max: 0}
