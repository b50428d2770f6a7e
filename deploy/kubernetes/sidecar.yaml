# An example: an application with a gateway beside it, at 127.0.0.1:6379.
apiVersion: apps/v1
kind: Deployment
metadata: {name: shop, namespace: tutti}
spec:
  selector:
    matchLabels: {app.kubernetes.io/name: shop}
  template:
    metadata:
      labels: {app.kubernetes.io/name: shop}
    spec:
      securityContext:
        runAsNonRoot: true
        runAsUser: 65532
        runAsGroup: 65532
        seccompProfile: {type: RuntimeDefault}
      initContainers:
        - name: gateway
          image: tutti
          # This makes it a sidecar, which starts before the application and stops after it.
          restartPolicy: Always
          # The application waits for this. It is a command, since the kubelet cannot reach a pod's loopback.
          startupProbe:
            exec: {command: [/tutti, kubernetes, listening]}
            periodSeconds: 1
            failureThreshold: 60
          args: [gateway, --ca=/etc/tutti/ca.crt]
          env:
            # The pod waits until the Job has published this.
            - name: TUTTI_ADDR
              valueFrom:
                configMapKeyRef: {name: tutti-cluster, key: TUTTI_ADDR}
            # Here it keeps the nodes' IP addresses, so that it can restart while DNS is down.
            - {name: XDG_CACHE_HOME, value: /var/cache}
          resources:
            requests: {cpu: 250m, memory: 256Mi}
          securityContext:
            allowPrivilegeEscalation: false
            readOnlyRootFilesystem: true
            capabilities: {drop: [ALL]}
          volumeMounts:
            - {name: tutti-authority, mountPath: /etc/tutti, readOnly: true}
            - {name: tutti-cache, mountPath: /var/cache}
      containers:
        - name: shop
          image: registry.example.com/shop
          env:
            - {name: REDIS_URL, value: "redis://127.0.0.1:6379"}
            - name: REDIS_PASSWORD
              valueFrom:
                secretKeyRef: {name: tutti-passwords, key: write.password}
          securityContext:
            allowPrivilegeEscalation: false
            capabilities: {drop: [ALL]}
      volumes:
        - name: tutti-authority
          projected:
            sources:
              - secret:
                  name: tutti-tls
                  items: [{key: ca.crt, path: ca.crt}] # Never tls.key, which opens the peer port.
        - name: tutti-cache
          emptyDir: {}
