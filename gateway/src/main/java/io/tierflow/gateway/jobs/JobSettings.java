package io.tierflow.gateway.jobs;

/**
 * The limits of a gateway's job delivery.
 *
 * @param maxJobsPerStream the most unfinished jobs that one stream holds
 * @param maxWorkers the most open job streams and polls
 * @param maxRememberedLeases the most delivered leases, and returned leases, that are remembered
 */
public record JobSettings(int maxJobsPerStream, int maxWorkers, int maxRememberedLeases) {}
