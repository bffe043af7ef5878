package io.tierflow.protocol;

import java.util.regex.Pattern;

/** Limits on which the gateway, the engine and the transport must agree. */
public final class Limits {
  /** The largest variable document or deployment in one request. */
  public static final int MAX_PAYLOAD_BYTES = 4 << 20;

  /** The longest name, correlation key, message id or job type, in UTF-8. */
  public static final int MAX_NAME_BYTES = 1024;

  /** The most that one transaction may write. A larger one fails and leaves no mutation. */
  public static final int MAX_TRANSACTION_BYTES = 24 << 20;

  /** The most that one transaction on a slot may read. A backstop, like the limit on writes. */
  public static final int MAX_TRANSACTION_READ_BYTES = 64 << 20;

  /**
   * Leaves space for the other fields of a job or result within a client's limit for one message.
   */
  public static final int MAX_RETURNED_BYTES = MAX_PAYLOAD_BYTES - 4_096;

  /** The largest message between nodes. Senders end a batch once it exceeds BATCH_BYTES. */
  public static final int MAX_ENVELOPE_BYTES = 32 << 20;

  public static final int BATCH_BYTES = 1 << 20;

  /** The most processes in one deployment. A partition publishes them in one transaction. */
  public static final int MAX_DEPLOYED_PROCESSES = 2_000;

  /** The gateway stops retrying a call after this duration, whatever the call's deadline. */
  public static final long MAX_RETRY_MILLIS = 60_000;

  /** How long a request record outlives Request.issued_at_millis. */
  public static final long REQUEST_RETENTION_MILLIS = 120_000;

  /** How long the result of a request with a client-supplied id is retained. */
  public static final long IDEMPOTENCY_RETENTION_MILLIS = 3_600_000;

  /** The longest time for which a partition holds a query for events. */
  public static final long MAX_EVENT_WAIT_MILLIS = 6_000;

  /** The largest body of a search in the history index. */
  public static final int MAX_SEARCH_BYTES = 256 << 10;

  public static final Pattern CONSUMER_NAME = Pattern.compile("[A-Za-z0-9._-]{1,64}");

  /** The embedded index. No client's consumer can have this name. */
  public static final String INDEX_CONSUMER_NAME = "(index)";

  /** Of events. Every version of the metadata carries their records to every node. */
  public static final int MAX_CONSUMER_COUNT = 16;

  private Limits() {}
}
