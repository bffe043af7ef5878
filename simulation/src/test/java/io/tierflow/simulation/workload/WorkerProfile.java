package io.tierflow.simulation.workload;

import io.tierflow.runtime.testing.Latency;

/**
 * How workers behave.
 *
 * @param errorProbability the probability of each of: returning, failing and abandoning a job
 */
public record WorkerProfile(long jobTimeoutMillis, Latency serviceTime, double errorProbability) {
  public static WorkerProfile createUnreliable() {
    return new WorkerProfile(3_000, Latency.ofMillis(0, 400), 0.05);
  }
}
