# Two hours of load

**Question.** Do memory, disk and p99 level off with expiry, history, backups and the archive on?

```sh
NODE_CORES=2 SHARED_CORES=3 bin/measure bench --scale 0.1,0.1,0.1,0.1,0.1,0.1,0.1,0.1,0.1,0.1,0.1,0.1 --population 200000 --workers 200 --threads 1 --warm-up 10s --duration 600s --verify-sample 10000
tierflow history set --index-retention 30m
tierflow backup schedule --to DIRECTORY --every 10m --keep 2 --archive
```

The build is 4d02be98, so it lacks this release's last fixes. The load is a tenth of the user's, because the machine's other 28 cores ran builds and fault tests, on the same disk.
The host withheld 450 of the four cores' 29,000 seconds. The index's retention is shorter than its default, which could not level off within the run.

| Minute | Publish p50 / p99, ms | Largest node's resident MiB | Its disk, MiB | Index, MiB | The machine's load average |
| --- | --- | --- | --- | --- | --- |
| 10 | 16 / 186 | 1,787 | 2,177 | 96 | 138 |
| 20 | 16 / 323 | 1,898 | 3,077 | 109 | 116 |
| 30 | 8 / 97 | 1,973 | 2,805 | 116 | 168 |
| 40 | 9 / 1,750 | 2,001 | 3,237 | 134 | 114 |
| 50 | 6 / 48 | 2,011 | 3,081 | 135 | 71 |
| 60 | 8 / 105 | 2,023 | 3,405 | 137 | 48 |
| 70 | 8 / 99 | 2,026 | 3,217 | 138 | 83 |
| 80 | 7 / 56 | 2,029 | 3,356 | 138 | 117 |
| 90 | 6 / 51 | 2,030 | 3,135 | 138 | 20 |
| 100 | 5 / 44 | 2,027 | 3,180 | 138 | 27 |
| 110 | 6 / 43 | 2,029 | 2,837 | 138 | 14 |
| 120 | 8 / 122 | 2,029 | 3,323 | 138 | 159 |

Memory and disk levelled off, and the backup location stayed under 3.8 GiB. The checker verified 16 million messages without a violation, and nothing was refused.
p99 has no upward trend, but only three windows met 50 ms. It was lowest while the machine was least busy, so this run cannot show a level of its own.

The terms rose by 99 without a fault. I did not trace those elections. That build moved leaderships when a shared disk was busy, which de74a9d3 has since changed.
