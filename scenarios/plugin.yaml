schema_version: 1
name: plugin
description: >
  An example of a plug-in's own actions. Add --plugin with the jars of examples/land-claims and examples/custom-world,
  and --terrain with the latter.
seed: 1
deployment: {gateway_count: 2, worker_count: 2, zone_count: 3}
world: {side_chunks: 48}
regions:
  entire_world: {center: [0.5, 0.5], size_chunks: [48, 48]}
plugin:
  bot_class: dev.wildhearth.examples.claims.ClaimsBot
  rules:
    claim: {id: 1200}
    release: {id: 1201}
    spawn: {id: 1501, creates: {12200: 8}}
  setup:
    - {name: claim, count: 200, group: settlers}
groups:
  settlers:
    player_count: 30
    placement: {region: entire_world, on_ground: true}
    movement: {model: random_waypoint, speed_chunks_per_s: 0.2}
    view_radius_chunks: 3
    arrivals: {process: poisson, edits_per_s: 2}
    actions:
      - {type: block_edit, weight: 50}
      - {type: plugin, name: claim_or_release, weight: 50}
phases:
  - {name: warmup, duration_s: 4, measured: false}
  - {name: steady, duration_s: 8}
pass_criteria:
  invariants: all
  limits:
    - {metric: saved_edit_count, min: 1, actions: [block_edit, claim, release], per: [action]}
    - {metric: failed_fraction, max: 0}
    - {metric: rule_rejected_fraction, max: 0.05, per: [action]}
    - {metric: unplanned_process_exit_count, max: 0}
