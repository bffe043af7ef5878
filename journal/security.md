# Security

## The problem

Three ports have to be safe on a shared network, without an identity provider, and without much CPU. Unmodified Zeebe clients must connect.

## Identity

| Option | Outcome |
| --- | --- |
| Client certificates for clients | Rejected: the Java client has a setting for a CA but none for a key, and browsers make them awkward |
| OAuth with signed tokens | Rejected: needs an issuer and a signature check or a cache per call |
| Static bearer tokens in files | Chosen: every client can add a header, and the check is one constant-time comparison per configured token |

The plan had two roles. That gave Prometheus either the right to change instances or the right to remove nodes, so a third, `monitor`, reads
metrics and status only. Health checks and the console's static files need no token; a service or path that is not listed needs the operator's.

One `security-dir` with fixed file names replaced six path settings. It cannot be half configured, such as TLS without tokens.

Nodes trust every certificate of their CA. Binding a certificate to a node id would add little: any member can already corrupt its groups,
because Raft does not tolerate Byzantine faults.

## Checking the files at the start

The first version checked the certificate's dates, the second also its chain. Trying mistakes by hand found two that passed: a key of another
certificate, and a certificate without the advertised host. The node started, and its peers logged "General OpenSslEngine problem".
Now the node runs one handshake between its own cluster client and server contexts in memory, which covers all four with the same code
that peers use, and connection errors name their root cause.

## TLS provider

Measured with Netty's `SslHandler` on both ends in one thread, thread CPU time, TLS_AES_128_GCM_SHA256, three alternating runs on a busy AMD EPYC VM:

| | JDK 25 | BoringSSL (netty-tcnative) |
| --- | --- | --- |
| 200-byte record, encrypt and decrypt | 2.85, 3.00, 3.27 µs | 2.72, 2.38, 2.14 µs |
| 16,000-byte record | 11.3, 9.8, 11.9 µs | 6.5, 5.0, 4.9 µs |
| Garbage per record | 2.9 KB | 0.55 KB |
| Handshake, both sides, mean of a new JVM's first 1,000 | 5.7, 5.4, 4.5 ms | 1.7, 1.8, 1.9 ms |

I expected BoringSSL to win on small records; that difference is small. It was chosen for the handshake, because a failed gateway
makes hundreds of workers reconnect to the others at once, and for the garbage. It costs 6 MB of native libraries.

## The cost on the shipment workload

Three local nodes, `bench --scale 0.3 --warm-up 40s --duration 20s`, alternating, before the hot path was tuned. Server CPU per message in µs,
with the load average of the 32-core machine in parentheses. All runs had 0 violations.

| Round | Plaintext | JDK | BoringSSL |
| --- | --- | --- | --- |
| 1 | 618 (19) | 621 (36) | 457 (53) |
| 2 | 577 (30) | 627 (24) | 580 (31) |
| 3 | 436 (52) | 513 (62) | 405 (69) |

**These runs do not resolve the cost.** Other work shared the machine, and CPU per message falls as the machine gets busier, presumably because
a delayed node forms larger batches. That effect is larger than TLS. Runs at nearly equal load (577 and 580; 436 and 457) differ by 0 to 5%.

Running a plaintext and a BoringSSL cluster at the same time gives both the same disturbance. At `--scale 0.1 --warm-up 30s --duration 30s`,
with a load average of 80 to 110:

| Round | Plaintext | TLS and tokens | Difference |
| --- | --- | --- | --- |
| 1 | 743 | 798 | +7.4% |
| 2 | 609 | 666 | +9.3% |
| 3 | 740 | 771 | +4.2% |

So TLS adds 4 to 9% at this load, where batches are small and the JIT compiler is still active. One such pair at scale 0.3 gave 475 and 477,
but the machine could not sustain that load, so it proves little. The measurement should be repeated on idle machines.

## Metrics on the hot path

Recording one request in Micrometer, a timer with 18 buckets and a counter, takes about 170 ns and allocates nothing (measured in a loop that
includes one clock read). That is under 0.2% of the CPU budget of a message, so no histogram of our own was written. Everything else is
recorded per batch, or copied from the event loop four times a second.

## A follower's disk

The first guard looked only at the leader's disk. A follower stores everything that its leader accepts, so it would have run out of space
and exited. A node now publishes the flag in its member record, and a leader refuses new work while a live replica has it.
The alternative, letting the follower fail and be replaced, keeps accepting work, but the other replicas hold the same data and are probably
nearly full too. The cost: one full disk stops new work on all its partitions, and the flag cannot change while the control group is down.

Measured on three 500 MB tmpfs mounts with `min-free-disk` at 150 MiB: with 100 MiB free on the leader or on a follower, creations were
refused and completions served, and creations succeeded 2 s after the space returned. With 0 bytes free under load, the node exited at its
next write, failed to start while the disk was full, and rejoined afterwards; the checker found 0 violations in all three runs.
