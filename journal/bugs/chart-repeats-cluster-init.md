# The chart ran `cluster init` again by itself

**Found by** a review of the known issues, which listed it as an operator's error.

**Symptom.** All volumes are lost or empty, and Argo CD creates the job `tierflow-init` again, after its deletion or with the namespace. With the default values an empty cluster forms, and answers 404 for acknowledged instances. `helm rollback` to revision 1 does the same.

**Cause.** [No node can refute `cluster init`](../cluster-init.md#what-remains), so only an operator may give it. `helm template` reports each render as an installation, and a revision's stored job gets a new hour whenever it is created.

| Option | Verdict |
| --- | --- |
| The default `initCluster: false` | Safe, but every `helm install --wait` then needs a command from a second terminal |
| The job leaves a marker in the Kubernetes API | It needs the right to write, and is lost with the namespace, which Argo CD then builds again |
| **Only a real installation renders the job, with an absolute deadline** | Chosen. A `lookup` returns a list only if Helm is connected to a cluster |

**Cost.** A first installation through `helm template` needs one `kubectl exec`. The installer needs the right to list ConfigMaps in the namespace. If its clock is over an hour behind the cluster's, the job only names the command.

**Limit.** `helm install` is the operator's statement. A controller that installs releases by itself, such as Flux after the loss of the release's Secret, makes it again; `initCluster: false` prevents that.

**Test.** `check_init_job` in the scenario `manifests`, which `HelmChartTest` runs. Argo CD itself was not run.
