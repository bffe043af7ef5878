# The settings of a Tierflow node, with their defaults: tierflow node start --config FILE
# Flags and TIERFLOW_NODE_* variables override this file. An unknown setting is an error.
# Remove the '#' before a setting to change it.

# This node's id, unique in the cluster. (N)
#id: 0

# The directory for the log and the state. (DIR)
#data-dir: data

# A directory in tmpfs for the freshness token, with which a restart needs only a majority. Default: /dev/shm/tierflow-UID. (DIR)
#token-dir:

# The address that all three listeners bind to. (HOST)
#host: 127.0.0.1

# The name by which clients and nodes reach this node. Default: host. (HOST)
#advertised-host:

# The port for gRPC clients and operator commands. (PORT)
#grpc-port: 26500

# The port for REST, the console and metrics. (PORT)
#http-port: 26501

# The port for traffic between nodes. (PORT)
#cluster-port: 26502

# The cluster addresses of the initial members, at first the same on every node. Later, the nodes to contact; it must agree with the recorded addresses. Default: this node alone. (ID=HOST:PORT,...)
#members:

# Create a cluster without 'tierflow cluster init' if all initial members are empty. Only for tests and throwaway clusters. Its variable is TIERFLOW_AUTO_INIT. (true|false)
#auto-init: false

# A one-node cluster starts unattended after a reboot, and refuses 'node add' for good. (true|false)
#standalone: false

# The certificates and tokens from 'tierflow certificates'. Turns TLS on for all ports. (DIR)
#security-dir:

# Allow a host beyond loopback without security-dir. Only for a trusted network. (true|false)
#insecure: false

# Also accept the access tokens of this OpenID Connect provider. It needs security-dir. (URL)
#oidc-issuer:

# The value that a token's claim 'aud' must contain. (NAME)
#oidc-audience: tierflow

# The claim with a token's roles, as a JSON Pointer such as /realm_access/roles. (POINTER)
#oidc-roles-claim: /roles

# The id of a public client of the provider, with which the console offers a login. (ID)
#oidc-console-client:

# Append who deployed, cancelled or changed what to this file. It needs security-dir. Default: off. (FILE)
#audit-log:

# The failure domain. Replicas are spread over zones. (NAME)
#zone:

# The partition count of a new cluster. Ignored afterwards. (N)
#partitions: 4

# The replication factor of a new cluster. Default: 3, or all of fewer nodes. (N)
#replicas:

# The off-heap memory for state: caches, indexes and write buffers. Default: 1GiB, or a quarter of the memory of the machine or the cgroup if that is less. (SIZE)
#state-memory:

# The most log that is kept for a replica that is down or behind; otherwise the retention is 1 GiB at most. Entries that the node's own stores have not flushed can exceed it. (SIZE)
#log-retention: 10GiB

# Below this free space, new instances and messages are refused. (SIZE)
#min-free-disk: 1GiB

# Bytes per second that the background check of checksums reads. (SIZE)
#verify-rate: 8MiB

# The silence after which followers replace their leader. (TIME)
#election-timeout: 450ms

# A node hands over its leaderships if its average delay is above this and four times that of its peers. 1h turns that off. (TIME)
#degraded-delay: 50ms

# The event loops for partitions. With 0, the main loop runs them. Default: one per core, at most 8, and one fewer below 4 cores. (N)
#partition-loops:

# The least time between two iterations of the event loops, at most 10ms. A few ms save CPU on many lightly loaded nodes, and add about five times that to each call. (TIME)
#min-loop-period: 0s

# The longest time for which a synthetic load delays a node's readiness. Leaderships wait up to twice as long. While the node still compiles, half of them wait for up to four times as long. (TIME)
#warm-up: 20s

# How long calls are queued while a partition's capacity is below its usual demand, before the excess is refused. Less than 400ms acts as 400ms. (TIME)
#max-slowdown: 3s

# How long a stopping node waits for the jobs that it has delivered to end. (TIME)
#shutdown-grace: 20s

# End the leases of a failed node's jobs after this time, at least 4s. A job may then run twice at once. Default: off. (TIME)
#failed-node-lease:

# The work, in simple BPMN steps, after which a cycle without a wait state raises an incident. The default allows about 300,000 repetitions. (N)
#cycle-work-limit: 3000000

# The PostgreSQL database of a 'tierflow export', on which this node runs its clients' searches. Default: the embedded index. (URL)
#search-database:

# How long a node is down before its replicas are replaced. (TIME)
#replace-after: 5m

# Bytes per second of all slot moves that write to one node. (SIZE)
#move-rate: 48MiB

# Bytes per second at which this node catches others up. Down to 1/8 while requests wait. (SIZE)
#snapshot-rate: 256MiB

# Trust the disk after a restart. Unsafe if a disk is ever restored. (true|false)
#plain-restarts: false
