---
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata:
  name: wildhearth-${role}
  labels: {app.kubernetes.io/name: wildhearth, app.kubernetes.io/component: ${role}}
spec:
  minAvailable: ${min_available}
  selector:
    matchLabels: {app.kubernetes.io/name: wildhearth, app.kubernetes.io/component: ${role}}
