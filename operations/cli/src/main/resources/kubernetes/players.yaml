---
apiVersion: v1
kind: Service
metadata:
  name: "${host}-players"
  labels: {app.kubernetes.io/name: wildhearth, app.kubernetes.io/component: gateway}
spec:
  type: LoadBalancer
  # Keeps players' source addresses, among which a gateway shares its work before logins.
  externalTrafficPolicy: Local
  selector: {app.kubernetes.io/name: wildhearth, app.kubernetes.io/instance: "${host}"}
  ports:
  - {name: players, port: ${player_port}}
