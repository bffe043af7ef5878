package io.tierflow.engine.hold;

import io.tierflow.engine.api.EngineHost;
import io.tierflow.engine.api.GatewayId;
import io.tierflow.protocol.schema.Response;

/** One attempt of a gateway's call. */
public record GatewayCall(GatewayId gateway, long callId) {
  public static final long NO_EXPIRY = Long.MAX_VALUE;

  /** See {@link EngineHost#sendExpiringResponse}. */
  public void sendResponse(EngineHost host, Response response, long maxDelayMillis) {
    if (maxDelayMillis == NO_EXPIRY) {
      host.sendResponse(gateway, addressResponse(response));
    } else {
      host.sendExpiringResponse(gateway, addressResponse(response), maxDelayMillis);
    }
  }

  /** Returns {@code response} with the id of this call. */
  public Response addressResponse(Response response) {
    return response.getCallId() == callId
        ? response
        : response.toBuilder().setCallId(callId).build();
  }
}
