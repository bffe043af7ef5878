package io.tierflow.engine.hold;

import io.tierflow.engine.api.GatewayId;
import io.tierflow.protocol.schema.Response;

/** One attempt of a gateway's call. */
public record GatewayCall(GatewayId gateway, long callId) {
  /** Returns {@code response} with the id of this call. */
  public Response addressResponse(Response response) {
    return response.getCallId() == callId
        ? response
        : response.toBuilder().setCallId(callId).build();
  }
}
