package io.tierflow.engine.hold;

import io.tierflow.engine.api.GatewayId;

/** One attempt of a gateway's call. */
public record GatewayCall(GatewayId gateway, long callId) {}
