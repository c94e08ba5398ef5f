# A run on three pods. docs/operating/containers.md has the steps.
apiVersion: v1
kind: Service
metadata:
  name: tickgrid
spec:
  clusterIP: None
  # The pods must find each other before the run can begin.
  publishNotReadyAddresses: true
  selector: {app: tickgrid}
  ports:
    - {name: https, port: 8700}
---
# Writes the cluster's folder, once. The pods are started again until it is there.
apiVersion: batch/v1
kind: Job
metadata:
  name: tickgrid-init
spec:
  backoffLimit: 0
  template:
    spec:
      restartPolicy: Never
      enableServiceLinks: false
      securityContext: {runAsUser: 10000, runAsGroup: 10000, fsGroup: 10001, fsGroupChangePolicy: OnRootMismatch}
      containers:
        - name: init
          image: tickgrid
          args:
            - init
            - /shared/fire.toml
            - --dir=/shared/cluster
            - --machines=tickgrid-0.tickgrid,tickgrid-1.tickgrid,tickgrid-2.tickgrid
          env:
            - {name: TICKGRID_TRUSTED_VOLUMES, value: /shared}
          volumeMounts:
            - {name: shared, mountPath: /shared}
      volumes:
        - {name: shared, persistentVolumeClaim: {claimName: tickgrid-shared}}
---
apiVersion: apps/v1
kind: StatefulSet
metadata:
  name: tickgrid
spec:
  serviceName: tickgrid
  replicas: 3
  # etcd may wait for all three.
  podManagementPolicy: Parallel
  # Pods of different builds refuse each other.
  updateStrategy: {type: OnDelete}
  selector:
    matchLabels: {app: tickgrid}
  template:
    metadata:
      labels: {app: tickgrid}
    spec:
      terminationGracePeriodSeconds: 75
      enableServiceLinks: false
      securityContext: {runAsUser: 10000, runAsGroup: 10000, fsGroup: 10001, fsGroupChangePolicy: OnRootMismatch}
      affinity:
        podAntiAffinity:
          requiredDuringSchedulingIgnoredDuringExecution:
            - topologyKey: kubernetes.io/hostname
              labelSelector:
                matchLabels: {app: tickgrid}
      containers:
        - name: node
          image: tickgrid
          # A pod that exits is started again, and that would resume a run that was stopped.
          args: [node, /shared/cluster, --name=$(POD).tickgrid, --data=/data/node, --grace=60, --never-exit]
          env:
            - {name: POD, valueFrom: {fieldRef: {fieldPath: metadata.name}}}
            - {name: TICKGRID_TRUSTED_VOLUMES, value: "/shared:/data"}
          # The workers size themselves by these.
          resources:
            limits: {cpu: "4", memory: 8Gi}
          securityContext:
            allowPrivilegeEscalation: false
            capabilities: {drop: [ALL]}
          volumeMounts:
            - {name: shared, mountPath: /shared}
            - {name: data, mountPath: /data}
      volumes:
        - {name: shared, persistentVolumeClaim: {claimName: tickgrid-shared}}
  volumeClaimTemplates:
    - metadata: {name: data}
      spec:
        accessModes: [ReadWriteOnce]
        resources:
          requests: {storage: 20Gi}
