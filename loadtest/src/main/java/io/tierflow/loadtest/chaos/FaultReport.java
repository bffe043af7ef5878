package io.tierflow.loadtest.chaos;

import org.jspecify.annotations.Nullable;

/**
 * The effects of one fault. Times count from its injection, and are null if they do not apply or
 * the state was never reached.
 *
 * @param stallMs the longest wait through a surviving gateway while the failed nodes were away
 * @param rejoinStallMs the same, after they came back
 * @param failoverWaitMs the longest wait of a request that had to change its gateway
 * @param jobWaitMs the longest time from a message to the arrival of its job at a worker
 * @param jobWaitP999Ms p99.9 of that time, for the messages of the 5 s around the fault
 * @param recoveryMs until the 99th percentiles were under 50 ms for a second
 * @param leadersMatchedMs until the recorded leaders and the running engines matched
 * @param workersServedMs until every reconnecting worker had an activation answered
 * @param healthyMs until all nodes were up and no operation was left
 * @param repeatedJobs the jobs that ran again without having failed
 * @param elections the growth of all groups' terms, planned handovers included
 */
public record FaultReport(
    String description,
    double stallMs,
    @Nullable Double rejoinStallMs,
    double failoverWaitMs,
    double jobWaitMs,
    double jobWaitP999Ms,
    @Nullable Double recoveryMs,
    @Nullable Double leadersMatchedMs,
    @Nullable Double workersServedMs,
    @Nullable Double healthyMs,
    long timedOutJobs,
    long repeatedJobs,
    long refusals,
    long errors,
    long elections) {}
