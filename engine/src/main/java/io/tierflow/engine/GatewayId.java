package io.tierflow.engine;

/** One run of the gateway on {@code nodeId}. {@code incarnation} is random. */
public record GatewayId(int nodeId, long incarnation) {}
