# Peak season

## The question that only separate machines answer

One 32-core machine shows the fault with many processes, and the load per core. Its nodes share one disk and one page cache, and have no network between them. That leaves:

**When each node has its own disk, a state larger than its page cache and a real round trip, how long do kills, a zone's loss and a restart beside it stall the final code, and what load does it serve without a refusal?**
The same machines show whether the default `move-rate` moves a source's share of 20 million instances within 3 minutes.

The smallest cluster that answers it has six nodes: two per zone, so that a zone survives the restart. It has the target's ratios on an eighth of the nodes.
[The first run](where-the-time-goes.md) has already shown what depends on the count of 48, so those are not borrowed again.

## Setup

Six VMs of 4 vCPUs, 16 GiB and 24 GB of disk, and a generator of 8 vCPUs, for 76 minutes. The round trip was 2.0 ms (p99 10 ms), the shortest available. An fsync took 0.4 ms (p99 4 ms), and one connection carried 130 to 190 MB/s.
The hosts withheld 0.1 to 1.0 vCPUs per node, and the network tunnel took 0.8. Settings are the defaults, with the AOT cache and `--index-max-bytes 0`. Every figure is from one run, and no run had a violation.

```sh
bench() { bin/tierflow bench --address "$GATEWAYS" --state /dev/shm/state --threads 5 --timeline --json "$@"; }
bench --population 32000000 --scale 0.001 --warm-up 0 --duration 1s --creation-window 4096
bench --population 31000000 --scale 0.41667 --workers 750 --warm-up 60s --duration 330s --verify-sample 3000
```

## The zone's loss

2103a8251 with 32 million instances, at 12,500 messages/s. The first run had 47.8 million, with a part of its tables on a second volume, and busier hosts.

| | Target | First run | This run |
| --- | --- | --- | --- |
| Instances per node, millions | 25 | 23.9 | 16 |
| Stall at the loss; the lost gateways' clients, ms | 2,000 | 696; 1,546 | 817; 1,479 |
| p99 at the gateways before, and 30 to 55 s after, ms | 100 | 190 to 330; 450 to 890 | 87; 90 |
| The restarted node listens after, s | | 5.7 | 2.5 |
| Its partitions serve after that, s | 2 | 1.8 | 0.7 |
| Stall at the restart, ms | | 11,216 | 3,988 |
| Refused | | 9% | 1 of 4.1 million |

The percentiles are interpolated in the bucket from 50 to 100 ms; 99.9% were under about 110 ms. Over the whole run, faults and catch-up included, clients saw 27 ms in the median and 137 ms at p99.
The slowest 1% spent half of their time held for another slot. With two voters, the median commit rose from 4.3 to 5.6 ms.

- **The restart's stall is the JVM's start**, which has no target; the target after it was already met. The gains cannot be separated: the AOT cache saves about 0.7 s, building only the `node` command 0.65 CPU seconds (1.3 against 0.65 for `node start --help`, three runs each), and the hosts were quieter.
  Of the remaining 2.5 s, 1.3 s open the data directory. Starting Raft before the client servers would save 0.2 s, and was not built.
- **The first run's refusals were its disks.** They were 97% full before the zone returned. I changed nothing for that.
- **The zone returned by snapshots** after two minutes, since half of 3 GB of spare space does not hold that much log. Both nodes deleted all their stores to make room, and had caught up after 137 and 180 s.
- Two of the three leaderships that returned to them stalled calls for 1.8 and 1.7 s. The engine ran within 30 ms each time. The cause is not known; both partitions had been installed from a snapshot 6 s before.

## Twenty kills on full disks

I had estimated that 16 million per node would fit, from the state after the population: 4.8 GB were free. Under load the free space fell by 0.2 GB a minute, while the log shrank from 1.1 GB to 0.1. Messages within their TTL explain 1.3 GB of that;
the rest is presumably overwritten and expired records, which compactions by key range did not reclaim as fast. The sizing rule asks for 34 GB.

One kill every 36 s, each with a start after 3 s. From the third kill on, the log did not always cover that absence. Three replicas deleted their stores, and then waited for room for a snapshot of 5.5 GB until the run ended.
Each kill of one of their partners was then [a loss of the majority](bugs/commits-wait-for-a-snapshot.md).

| | Kills | Stall, ms | Record and engines match, s |
| --- | --- | --- | --- |
| With a majority | 10 | 129 to 547, median 220 | 1.0 to 1.6 |
| Without one | 10 | 6,359 to 7,844 | Up to 7.1, which is within 1 s of the election |

889,000 messages were refused, nearly all in the last three minutes, when the disks were below `min-free-disk`.
**A log that yields all its space to garbage turns a restart of 6 s into a snapshot.** A floor of some seconds of log would have cost 0.1 GB. That was not built.

## Twenty kills with room on the disks

That run says little about a kill, so I emptied the machines and created 9 million instances with 9459e4cac. Both runs count. [The manual](../docs/performance.md#six-nodes-at-peak-load) has the tables.

| Stall of each kill, ms | Misses |
| --- | --- |
| 259, 191, 238, 267, 194, 562, 382, 561, 208, 477, 293, 289, 207, 206, 157, 180, 221, 352, 177, 415 | The median of 248 against 200, and two kills against 500 |

Without a fault, the longest wait in 5 s was 115 to 175 ms on these machines. Ten kills met a survivor that was still warming up, among them both over 500 ms, for which the target is 1 s. Three hit the control leader. 77 jobs waited for their timeout.

With one node down, the highest load without a refusal was 62,500 messages/s, for only 22 s. At 37,500 to 50,000 the nodes' JVMs used 1.8 vCPUs each, and each machine had over 1 idle. No load was held for 5 minutes, and none had a p99 under 50 ms.

## The resize

At 7,500 messages/s, each of four sources moved 0.94 million instances, as each of 16 does when 20 million grow to 64 partitions at scale 1. The limit of 12 MiB/s per move allows 91 s, and it took 144. The first half of the time moved 38 MB/s, and the second 27.
At the former 4 MiB/s, which applied from twelve moves on, the limit alone would be 272 s.

## Leaderships by load

Not built. A leadership already has four reasons to move, and the first run saw some move there and back within 6 s. Here the busiest survivor led three of eight partitions with 1.5 vCPUs idle, so balancing would have changed nothing at this load. It was [built later](leader-balance.md), for 48 nodes.
