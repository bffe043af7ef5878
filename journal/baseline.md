# The baseline

The tag `baseline`, commit `da2a28d`, is the first commit that does the main job. Later versions are measured against it.

| 3 nodes x 4 cores, median (range) | Baseline | `9e0f2ab` |
| --- | --- | --- |
| Highest scale that held in 12 s windows | 0.75 in 3 of 3 runs | 1 in 1 of 3 runs; 0.5 in 3 of 3; 0.75 was not run |
| CPU per message at scale 0.75, us | 295 (290 to 297) | |
| CPU per message at scale 0.5, us | 375 (375 to 393) | 229 (211 to 232) |
| CPU per message at scale 1, us | 243 (240 to 250) | 173 (170 to 178) |
| Most messages/s served, under overload | 34,100 (32,400 to 35,900) | 52,600 (52,300 to 55,000) |
| Stall after SIGKILL at scale 0.25, 12 faults, ms | 864 (558 to 2,485) | 782 (480 to 887) |
| Longest wait after the node's return, ms | 1,732 (1,360 to 4,423) | 630 (232 to 1,104) |
| Until p99 is under 50 ms again, ms | 2,950 (2,800 to 9,300) | 325 (200 to 900) |
| Jobs that waited for their timeout, per fault | 627 (402 to 659) | 4 (1 to 9) |

The windows are far shorter than the 5 minutes that "sustained" requires, so the first row is an upper bound.
No run had a violation, and no load step had an election.

## Method

The two commits ran alternately, three times each, on an otherwise idle AMD EPYC VM with 32 vCPUs, over loopback. A
synchronous 4 KiB write took 0.31 to 0.51 ms. Each run had two clusters at once, on separate vCPUs and one disk: one for the
load steps and one for the faults. Each commit used its own generator. 32 GB of memory were touched once beforehand,
because the first access to a page is slow on this VM. The first baseline run still had the most steal time, and both of its
stalls above 1 s.

```sh
options="--population 300000 --workers 2000 --verify-sample 5000 --threads 3"
export TIERFLOW=CHECKOUT/bin/tierflow
LAST_CORE=15 bin/measure bench $options --scale 0.5,0.25,0.5,0.75,1,1.25 --warm-up 5s --duration 12s &
FIRST_CORE=16 BASE_PORT=27500 bin/measure chaos $options --scale 0.25 --scenario kill-leader --faults 4 \
  --warm-up 25s --job-timeout 8s
```

The newer commit had the scales `0.5,0.25,0.5,1,1.25,1.5,2`. The first step only warms the JVMs and is left out below.

## Latency by load

Milliseconds, in the order of the three runs. An asterisk marks a window with refusals.

| Scale | Baseline publish p50 | Publish p99 | Message to job p99 | `9e0f2ab` publish p50 | Publish p99 | Message to job p99 |
| --- | --- | --- | --- | --- | --- | --- |
| 0.25 | 8, 6, 5 | 33, 15, 13 | 36, 16, 14 | 13, 13, 14 | 23, 22, 24 | 27, 26, 28 |
| 0.5 | 8, 7, 6 | 28, 21, 20 | 30, 23, 21 | 16, 15, 16 | 29, 25, 29 | 32, 29, 33 |
| 0.75 | 12, 11, 11 | 37, 30, 32 | 40, 34, 35 | | | |
| 1 | 33, 34, 30 | 286\*, 249, 314\* | 306, 256, 330 | 21, 20, 21 | 151, 42, 50 | 167, 46, 53 |
| 1.25 | 94, 91, 159 | 887\*, 646\*, 1,464\* | 936, 701, 1,637 | 28, 25, 23 | 135, 86, 84 | 147, 94, 95 |
| 1.5 | | | | 111, 71, 70 | 764\*, 592\*, 625\* | 857, 677, 696 |
| 2 | | | | 188, 169, 188 | 707\*, 384\*, 526\* | 761, 477, 588 |

- The newer commit pays for its CPU with latency at low load: the median is 7 to 9 ms higher. Event-loop pacing is the
  likely cause (`event-loop-pacing.md`); it was not isolated here.
- The stall itself is not clearly better, since the newer median lies inside the baseline's range. What improved is
  everything after it. The killed node changes from fault to fault, so a survivor has usually just restarted.

## Faults on five nodes

The baseline ran once with 5 nodes and 16 partitions, unpinned on a machine that was overloaded by other work, so only
the verdict counts. Both scenarios used the same cluster.

| `tierflow chaos --scale 0.2` | Faults | Verified instances | Verified messages | Violations |
| --- | --- | --- | --- | --- |
| `--scenario kill-leader` | 3 | 17,464 of 17,464 | 439,330 of 439,330 | 0 |
| `--scenario kill-all` | 2 | 15,911 of 15,911 | 333,196 of 333,196 | 0 |
