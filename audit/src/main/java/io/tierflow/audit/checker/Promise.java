package io.tierflow.audit.checker;

/** What the documents promise to clients. */
public enum Promise {
  CREATION_DURABLE("An acknowledged creation survives"),
  CREATION_ONCE("A creation starts at most one instance"),
  MESSAGE_DURABLE("An acknowledged message correlates"),
  MESSAGE_ONCE("A message correlates at most once"),
  MESSAGE_ORDER("Messages of one name and key correlate in order"),
  FEED_ORDER("A feed publishes the messages of one key in the order sent"),
  MESSAGE_ID("A repeated messageId has no effect"),
  MESSAGE_EXPIRY("An expired message does not correlate"),
  SIGNAL_DELIVERED("A wait that was seen before a broadcast receives it"),
  SIGNAL_ONCE("An instance receives a signal at most once"),
  SIGNAL_NOT_BUFFERED("A wait that begins after a signal's acknowledgement does not receive it"),
  DEPLOYMENT("An acknowledged deployment is the latest version everywhere"),
  COMPLETION_DURABLE("An acknowledged completion survives"),
  COMPLETION_ONCE("A job completes at most once"),
  VARIABLES_DURABLE("Acknowledged variables survive"),
  CANCELLATION("An instance is cancelled or completes, never both"),
  REFUSAL("A refused or rejected attempt is not applied"),
  IDEMPOTENCY("A repeated idempotency key gets the first result and has no effect"),
  JOB_ONCE("Each step creates exactly one job"),
  JOB_LEASE("A job is not handed out before its deadline or after its completion"),
  COMMITTED_STATE("Jobs and reads show only state that is never undone"),
  FRESH_READ("A read sees every acknowledged command"),
  TRUE_REJECTION("A rejection is true of the current state"),
  TIMER_NOT_EARLY("A timer never fires early"),
  TIMER_ONCE("A timer fires exactly once"),
  RESULT("A creation with result returns its instance's final variables"),
  INSTANCE_ENDS("Every acknowledged instance reaches its end"),
  UNBUFFERED_MESSAGE("A message with TTL 0 reaches exactly the wait that is open"),
  MESSAGE_NOT_OVERTAKEN("No later completion, message or timer overtakes an acknowledged message"),
  CORRELATION("A correlation succeeds exactly if the instance waits"),
  FRESH_SEARCH("A search by key or by instance shows the current waits"),
  STEP_ORDER("Reads, jobs and completions agree with one order of an instance's steps"),
  KEY_IDENTITY("A key with other bytes matches nothing"),
  STOCK_JOB_ONCE("Default Java workers run a job once within its timeout"),
  STOCK_JOB_ARRIVES("Default Java workers get a job within 30 s while no node fails"),
  LATEST_RESOURCE("Decisions and forms have the latest acknowledged version"),
  ONE_CLAIM("One of several claims of a user task succeeds, and reads show it"),
  LISTENER_ORDER("Each listener has one job, in the order of the model"),
  LISTENER_OUTCOME("A change of a user task gets its listeners' outcome, and reads show it"),
  BATCH_ONCE("A batch applies once to each earlier instance, and to no later one"),
  BATCH_COUNTS("The counts of a stopped batch are exact"),
  EVENT_ORDER("An instance's events arrive in order, without a gap"),
  EVENT_REPEAT("A repeated event has the same id and content"),
  EVENTS_EQUAL_RECORD("An instance's events equal what its clients saw"),
  COUNTS_EQUAL_RECORD("The index's counts equal what the clients saw"),
  BACKUP_COMPLETE("A backup has everything that was acknowledged before it began"),
  BACKUP_CONSISTENT("A backup has only states that the instances had while it ran"),
  RESTORE_CONTINUES("A restored instance runs each remaining job once, with new keys"),
  PROGRESS("A key serves within 15 s while all partitions have a healthy majority"),
  ONE_ENGINE("A partition has one engine and one recorded leader per term"),
  RECORD_CATCHES_UP("Record and engines match within 5 s of an election"),
  RECORD_MONOTONIC("The leader record never goes back"),
  ENDS_HEALTHY("The cluster is healthy when the recording ends"),
  VALID_RESPONSES("The recorder could process every response"),
  RECOVERY("The cluster becomes healthy after a fault, without an operator");

  private final String description;

  Promise(String description) {
    this.description = description;
  }

  public String getDescription() {
    return description;
  }
}
