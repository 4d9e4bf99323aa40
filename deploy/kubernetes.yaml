# Nine nodes spread over three zones. Before applying it:
#   tyto token token && kubectl create secret generic tyto-token --from-file=token
# The Kubernetes cluster must have exactly three zones, a storage class with WaitForFirstConsumer
# binding, and the PodTopologyLabels admission plugin, which copies a node's zone label to its pods.
# The namespace must allow hostPath volumes.
apiVersion: v1
kind: Service
metadata:
  name: tyto-nodes
spec:
  clusterIP: None
  # Nodes must find each other before any of them is ready.
  publishNotReadyAddresses: true
  selector: {app: tyto}
  ports:
    - {name: rpc, port: 9300}
---
apiVersion: v1
kind: Service
metadata:
  name: s3
spec:
  selector: {app: tyto}
  ports:
    - {name: s3, port: 9000}
---
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata:
  name: tyto
spec:
  maxUnavailable: 1
  selector:
    matchLabels: {app: tyto}
---
apiVersion: apps/v1
kind: StatefulSet
metadata:
  name: tyto
spec:
  serviceName: tyto-nodes
  replicas: 9
  # The cluster forms only when nine nodes are running.
  podManagementPolicy: Parallel
  minReadySeconds: 15
  selector:
    matchLabels: {app: tyto}
  template:
    metadata:
      labels: {app: tyto}
    spec:
      enableServiceLinks: false
      securityContext:
        runAsNonRoot: true
        fsGroup: 65532
        fsGroupChangePolicy: OnRootMismatch
      topologySpreadConstraints:
        - topologyKey: topology.kubernetes.io/zone
          maxSkew: 1
          minDomains: 3
          whenUnsatisfiable: DoNotSchedule
          labelSelector:
            matchLabels: {app: tyto}
      affinity:
        podAntiAffinity:
          requiredDuringSchedulingIgnoredDuringExecution:
            - topologyKey: kubernetes.io/hostname
              labelSelector:
                matchLabels: {app: tyto}
      containers:
        - name: tyto
          image: tyto
          args:
            - server
            - --advertise=$(TYTO_NAME).tyto-nodes:9300
            - --join=tyto-0.tyto-nodes:9300,tyto-1.tyto-nodes:9300,tyto-2.tyto-nodes:9300
            - --token-file=/etc/tyto/token
            - --disk=/data
            - --journal-disk=/journal
            # The admin API stays on loopback: run commands with kubectl exec, and the console with kubectl port-forward.
            - --probe-listen=:9601
            - --cache-size=4GiB
          env:
            - name: TYTO_NAME
              valueFrom:
                fieldRef: {fieldPath: metadata.name}
            - name: POD_NAMESPACE
              valueFrom:
                fieldRef: {fieldPath: metadata.namespace}
            - {name: RUNTIME_DIRECTORY, value: /run/tyto}
            - name: TYTO_ZONE
              valueFrom:
                fieldRef:
                  fieldPath: metadata.labels['topology.kubernetes.io/zone']
          ports:
            - {name: s3, containerPort: 9000}
            - {name: rpc, containerPort: 9300}
            - {name: probes, containerPort: 9601}
          readinessProbe:
            httpGet: {path: /readyz, port: probes}
            periodSeconds: 2
          livenessProbe:
            httpGet: {path: /livez, port: probes}
            timeoutSeconds: 5
          resources:
            requests: {cpu: "4", memory: 8Gi}
          volumeMounts:
            - {name: data, mountPath: /data}
            - {name: journal, mountPath: /journal}
            - {name: token, mountPath: /etc/tyto, readOnly: true}
            - {name: runtime, mountPath: /run/tyto, subPathExpr: "tyto-namespace-$(POD_NAMESPACE)"}
      volumes:
        # The journal's marker must be on tmpfs and outlive the pod. Without it, a new pod counts as a reboot.
        - name: runtime
          hostPath: {path: /dev/shm, type: Directory}
        - name: token
          secret: {secretName: tyto-token}
  volumeClaimTemplates:
    - metadata: {name: data}
      spec:
        accessModes: [ReadWriteOnce]
        resources:
          requests: {storage: 1Ti}
    - metadata: {name: journal}
      spec:
        accessModes: [ReadWriteOnce]
        resources:
          requests: {storage: 100Gi}
