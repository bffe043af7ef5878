package io.tierflow.engine.api;

/** One run of the gateway on {@code nodeId}. {@code incarnation} is random. */
public record GatewayId(int nodeId, long incarnation) {}
