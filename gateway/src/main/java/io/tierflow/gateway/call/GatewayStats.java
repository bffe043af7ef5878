package io.tierflow.gateway.call;

/** Current sizes, and totals since the gateway started. */
public record GatewayStats(
    int pendingCallCount,
    int workerCount,
    long submittedCallCount,
    long refusedCallCount,
    long unavailableCallCount,
    long resentCallCount,
    long unknownOutcomeCount,
    long deliveredJobCount,
    long returnedJobCount) {}
