# The baseline

The tag `baseline`, commit `da2a28d`, is the first commit that does the main job. Later versions are measured against it.

## Against `64c0d02`

Three nodes of 4 cores and 300,000 live instances. Cells list the three runs in order. No run had a violation, and no load step an election.

| | Baseline | `64c0d02` |
| --- | --- | --- |
| Highest scale that held in a 14 s window | 0.75, 0.5, 0.5 | 0.75, 1, 1 |
| CPU per message at that scale, us | 314, 395, 388 | 253, 195, 188 |
| CPU per message at scale 1, us | 251, 251, 251 | 214, 195, 188 |
| Offered 90,000/s, first window: served | 38,905, 41,391, 40,143 | 40,383, 36,461, 50,334 |
| Longest publish, s | 14.8, 14.2, 14.2 | 35.2, 7.1, 5.0 |
| Refusal p99, ms | Not recorded | 2,000, 2,320, 1,374 |
| Second window: served | 39,058, 36,210, 36,069 | 62,316, 56,824, 56,669 |
| Longest publish, s | 13.4, 12.8, 12.8 | 10.4, 0.9, 2.2 |
| Refusal p99, ms | Not recorded | 84, 93, 69 |
| Stall after SIGKILL at scale 1, median (range) of 9, ms | 34,383 (9,002 to 63,000) | 459 (333 to 6,211) |
| Longest wait after the node's return, ms | 40,306 (20,929 to 62,071) | 346 (291 to 29,844) |
| Seconds that the vCPUs waited for the host | 19, 155, 30 | 391, 24, 3 |

| Kills | Stalls, ms | After the return, ms | Timed-out jobs | Messages/s | Refusals | Errors |
| --- | --- | --- | --- | --- | --- | --- |
| Baseline 1 | 9,002, 44,014, 31,226 | 53,495, 40,306, 27,746 | 1,786, 3,353, 7,053 | 17,144 | 624,975 | 29,044 |
| Baseline 2 | 63,000, 48,422, 34,383 | 62,071, 44,013, 31,811 | 3,390, 9,976, 8,046 | 12,825 | 418,068 | 46,802 |
| Baseline 3 | 9,145, 41,648, 27,480 | 44,080, 36,967, 20,929 | 2,065, 4,310, 4,720 | 15,863 | 874,585 | 10,636 |
| `64c0d02` 1 | 5,038, 6,211, 1,020 | 29,844, 11,854, 1,190 | 236, 501, 29 | 25,431 | 499,957 | 1,151 |
| `64c0d02` 2 | 703, 459, 333 | 331, 346, 334 | 12, 47, 36 | 29,990 | 0 | 0 |
| `64c0d02` 3 | 425, 393, 370 | 291, 435, 335 | 28, 20, 26 | 29,965 | 0 | 0 |

The p99 of message to job in ms. An asterisk marks refusals.

| Step | Baseline: scale | p99 | `64c0d02`: scale | p99 |
| --- | --- | --- | --- | --- |
| 1, cold JVMs | 0.5 | 423\*, 209\*, 686\* | 0.5 | 28, 23, 25 |
| 2 | 0.75 | 46, 120, 83 | 0.75 | 64, 28, 26 |
| 3 | 0.5 | 21, 28, 23 | 0.5 | 37, 23, 23 |
| 4 | 0.75 | 33, 57, 141 | 0.75 | 46, 28, 26 |
| 5 | 1 | 165, 269\*, 150 | 1 | 288, 38, 33 |
| 6 | 1.25 | 1,307\*, 757\*, 1,184\* | 1.25 | 93, 87, 93 |
| 7 | 1 | 121, 94, 152 | 1.5 | 2,593\*, 262, 66 |
| 8 | 0.75 | 34, 52, 54 | 1.75 | 3,037\*, 1,047\*, 476 |

- The baseline cannot sustain scale 1 even without faults, so its stalls measure an overload. Its faults also follow each other faster,
  because it reports health after 7 to 11 s, against 20 to 30 s.
- The first run of `64c0d02` is the worst by far, and had the most steal time. It shows how little CPU is spare during a failover. With
  [20 million instances](one-machine.md#20-million-live-instances), every kill stalled for at least 5 s.
- The onset of overload has not improved in throughput: the first window's ranges overlap. The generator skipped 20,000 to 25,000 arrivals in it.
- `b16ee32` [sustained scale 1.5](one-machine.md#five-minute-windows) alone on the machine, with 178 us at scale 1. Here 1.25 failed in all runs.
  The second cluster, the generator's 4 cores and the [new JIT options](jit-and-failover.md) all differ, and were not separated.

The [method](#method) is that of the earlier comparison, with the commands below. A synchronous write took 0.31 to 0.43 ms. When the fault run
had ended, in steps 6 to 8, the load run's generator received its vCPUs. Scale 3 is twice what `b16ee32` sustained.

```sh
options="--population 300000 --workers 2000 --verify-sample 5000"
export TIERFLOW=CHECKOUT/bin/tierflow
LAST_CORE=15 bin/measure bench $options --threads 6 --scale STEPS,3,3 --warm-up 5s --duration 14s &
FIRST_CORE=16 BASE_PORT=27500 bin/measure chaos $options --threads 3 --scale 1 --scenario kill-leader --faults 3 \
  --warm-up 40s --job-timeout 8s
```

## Against `9e0f2ab`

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

### Method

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

### Latency by load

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
