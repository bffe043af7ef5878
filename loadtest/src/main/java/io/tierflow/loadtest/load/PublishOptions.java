package io.tierflow.loadtest.load;

import java.time.Duration;

/**
 * How the scheduled messages are published.
 *
 * @param restPortOffset a gateway's HTTP port minus its gRPC port
 * @param burstFactor each second's arrivals fall into this fraction of it; 1 for no bursts
 */
public record PublishOptions(Api api, int restPortOffset, Duration messageTtl, int burstFactor) {
  public static final PublishOptions DEFAULT =
      new PublishOptions(Api.GRPC, 1, Duration.ofMinutes(10), 1);

  /** The API for scheduled messages. All other calls use unary gRPC. */
  public enum Api {
    GRPC,
    FEED,
    REST
  }

  public PublishOptions {
    // The checker repeats a message after a fault, and relies on its id.
    LoadSettings.requireRange(
        "message-ttl in minutes", (double) messageTtl.toMinutes(), 5, 525_600);
    LoadSettings.requireRange("burst-factor", burstFactor, 1, 1_000);
  }
}
