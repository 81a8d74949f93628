{{- $domain := required "set domain, such as watch.example.com" .Values.domain }}
{{- if not (regexMatch "^[a-z][a-z0-9-]{0,39}$" .Release.Name) }}
{{- fail "the release name must start with a letter, and have at most 40 letters, digits or '-'" }}
{{- end }}
{{- $image := printf "%s:%s" .Values.image.repository (.Values.image.tag | default .Chart.AppVersion) }}
{{- $coordinators := list }}
{{- range until (int .Values.coordinator.replicas) }}
{{- $coordinators = append $coordinators (printf "https://%s-coordinator-%d.%s-coordinator.%s.svc:7400" $.Release.Name . $.Release.Name $.Release.Namespace) }}
{{- end }}

{{- /* A role's index is the offset of its default ports. */}}
{{- range $index, $role := list "coordinator" "origin" "relay" "archive" "ingest" }}
{{- $values := get $.Values $role }}
{{- $name := printf "%s-%s" $.Release.Name $role }}
{{- $labels := dict "app.kubernetes.io/name" "tuvalo" "app.kubernetes.io/instance" $.Release.Name "app.kubernetes.io/component" $role | toJson }}
{{- $isRelay := eq $role "relay" }}
{{- $isScaled := and $isRelay $values.autoscaling.enabled }}
{{- $hasCertificate := and $values.port $.Values.publicCertificateSecret }}
---
apiVersion: apps/v1
kind: StatefulSet
metadata: {name: {{ $name }}, labels: {{ $labels }}}
spec:
  {{- if not $isScaled }}
  replicas: {{ int $values.replicas }}
  {{- end }}
  serviceName: {{ $name }}
  podManagementPolicy: Parallel # no coordinator is ready before the others run
  minReadySeconds: 15 # matches get a new standby origin within 10 s, and viewers a new standby relay
  selector: {matchLabels: {{ $labels }}}
  template:
    metadata: {labels: {{ $labels }}}
    spec:
      {{- if $values.port }}
      hostNetwork: true
      dnsPolicy: ClusterFirstWithHostNet
      {{- end }}
      automountServiceAccountToken: false
      enableServiceLinks: false # their TUVALO_* variables could set flags
      terminationGracePeriodSeconds: 45 # longer than preStop and --drain-timeout
      imagePullSecrets: [{{ range $.Values.image.pullSecrets }}{name: {{ toJson . }}}, {{ end }}]
      nodeSelector: {{ $values.nodeSelector | default dict | toJson }}
      tolerations: {{ $values.tolerations | default list | toJson }}
      affinity:
        podAntiAffinity:
          requiredDuringSchedulingIgnoredDuringExecution:
            - {topologyKey: kubernetes.io/hostname, labelSelector: {matchLabels: {{ $labels }}}}
      securityContext:
        runAsUser: {{ ternary 0 65532 $isRelay }} # Kubernetes gives capabilities only to root
        runAsGroup: 65532
        fsGroup: 65532
        fsGroupChangePolicy: OnRootMismatch
        seccompProfile: {type: RuntimeDefault}
      {{- if and $isRelay $values.configureHost }}
      initContainers:
        - name: host-settings
          image: {{ toJson $image }}
          args: [configure-host, --ignore-errors]
          securityContext: {privileged: true}
      {{- end }}
      containers:
        - name: {{ $role }}
          image: {{ toJson $image }}
          args:
            - {{ $role }}
            - --id=$(POD_NAME)
            - --credentials=/credentials
            - --coordinators={{ join "," $coordinators }}
            - --admin-listen=[$(POD_IP)]:{{ add 9400 $index }}
            - --health-listen=[$(POD_IP)]:{{ add 9500 $index }}
            {{- if ne $role "ingest" }}
            - --internal-listen=[$(POD_IP)]:{{ add 7400 $index }}
            {{- end }}
            {{- if eq $role "coordinator" }}
            - --internal-advertise=$(POD_NAME).{{ $name }}.{{ $.Release.Namespace }}.svc
            {{- end }}
            {{- with $values.port }}
            - --public-listen=:{{ int . }}
            - --public-advertise=$(PUBLIC_NAME).{{ $domain }}
            {{- end }}
            {{- if $hasCertificate }}
            - --public-cert=/public/tls.crt
            - --public-key=/public/tls.key
            {{- end }}
            {{- if $values.storage }}
            - --data-dir=/data/{{ $role }}
            {{- end }}
          env:
            - {name: POD_NAME, valueFrom: {fieldRef: {fieldPath: metadata.name}}}
            - {name: POD_IP, valueFrom: {fieldRef: {fieldPath: status.podIP}}}
            - {name: PUBLIC_NAME, valueFrom: {fieldRef: {fieldPath: {{ $.Values.publicNameField }}}}}
            {{- range $variable, $value := mergeOverwrite (deepCopy ($.Values.env | default dict)) ($values.env | default dict) }}
            {{- /* Kubernetes would expand $(NAME), and reduces $$ to $. */}}
            - {name: {{ toJson $variable }}, value: {{ replace "$" "$$" $value | toJson }}}
            {{- end }}
          ports:
            - {name: admin, containerPort: {{ add 9400 $index }}}
            - {name: health, containerPort: {{ add 9500 $index }}}
            {{- with $values.port }}
            - {name: public, containerPort: {{ int . }}}
            {{- end }}
          readinessProbe: {httpGet: {port: health, path: /readyz}, periodSeconds: 2, timeoutSeconds: 2}
          livenessProbe: {httpGet: {port: health, path: /healthz}, periodSeconds: 5, timeoutSeconds: 5, failureThreshold: 6}
          {{- if $values.service }}
          lifecycle: {preStop: {sleep: {seconds: 5}}} # the Service stops sending new clients before the drain starts
          {{- end }}
          resources: {{ toJson $values.resources }}
          securityContext:
            allowPrivilegeEscalation: false
            readOnlyRootFilesystem: true
            capabilities: {drop: [ALL]{{ if $isRelay }}, add: [BPF, NET_ADMIN, NET_BIND_SERVICE]{{ end }}}
          volumeMounts:
            - {name: credentials, mountPath: /credentials, readOnly: true}
            {{- if $hasCertificate }}
            - {name: public, mountPath: /public, readOnly: true}
            {{- end }}
            {{- if $values.storage }}
            - {name: data, mountPath: /data}
            {{- end }}
      volumes:
        - {name: credentials, secret: {secretName: {{ $name }}, defaultMode: 0440}}
        {{- if $hasCertificate }}
        - {name: public, secret: {secretName: {{ toJson $.Values.publicCertificateSecret }}, defaultMode: 0440}}
        {{- end }}
  {{- with $values.storage }}
  volumeClaimTemplates:
    - metadata: {name: data}
      spec:
        accessModes: [ReadWriteOnce]
        resources: {requests: {storage: {{ toJson .size }}}}
        {{- with .className }}
        storageClassName: {{ toJson . }}
        {{- end }}
  {{- end }}
---
apiVersion: v1
kind: Service
metadata: {name: {{ $name }}, labels: {{ $labels }}}
spec:
  clusterIP: None
  publishNotReadyAddresses: true # coordinators find each other by these names
  selector: {{ $labels }}
---
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata: {name: {{ $name }}, labels: {{ $labels }}}
spec:
  maxUnavailable: 1
  selector: {matchLabels: {{ $labels }}}
{{- if and $values.service $values.replicas }}
---
apiVersion: v1
kind: Service
metadata: {name: {{ $name }}-public, labels: {{ $labels }}, annotations: {{ $values.service.annotations | default dict | toJson }}}
spec:
  type: {{ $values.service.type }}
  {{- if eq $values.service.type "LoadBalancer" }}
  externalTrafficPolicy: Local
  {{- end }}
  selector: {{ $labels }}
  ports: [{name: public, port: {{ int $values.port }}, targetPort: public}]
{{- end }}
{{- if $isScaled }}
---
apiVersion: autoscaling/v2
kind: HorizontalPodAutoscaler
metadata: {name: {{ $name }}, labels: {{ $labels }}}
spec:
  scaleTargetRef: {apiVersion: apps/v1, kind: StatefulSet, name: {{ $name }}}
  minReplicas: {{ int $values.replicas }}
  maxReplicas: {{ max $values.replicas $values.autoscaling.maxReplicas }}
  metrics:
    - type: Pods
      pods:
        metric: {name: tuvalo_relay_utilization}
        target: {type: AverageValue, averageValue: {{ toString $values.autoscaling.targetUtilization | toJson }}}
  behavior:
    scaleDown: # slowly, so that a pause between two matches keeps the relays, and viewers replace their standbys
      stabilizationWindowSeconds: 900
      policies: [{type: Percent, value: 10, periodSeconds: 60}]
{{- end }}
{{- end }}
