package io.tierflow.loadtest.client;

import io.grpc.Status;
import io.tierflow.loadtest.history.Answer;
import org.jspecify.annotations.Nullable;

/**
 * The result of a command and its retries.
 *
 * @param lostGateway whether the connection of an attempt failed
 * @param refusalCount attempts that a gateway refused
 * @param errorCount attempts that ended without a known outcome on a working connection
 * @param lastProblem the status of the last refusal or error
 */
public record Reply<R>(
    Answer answer,
    @Nullable R response,
    boolean lostGateway,
    int refusalCount,
    int errorCount,
    @Nullable Status lastProblem) {}
