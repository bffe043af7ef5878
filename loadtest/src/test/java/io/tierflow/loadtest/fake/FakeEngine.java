package io.tierflow.loadtest.fake;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.camunda.zeebe.gateway.protocol.GatewayOuterClass.ActivatedJob;
import io.camunda.zeebe.gateway.protocol.GatewayOuterClass.CreateProcessInstanceRequest;
import io.camunda.zeebe.gateway.protocol.GatewayOuterClass.PublishMessageRequest;
import io.grpc.Status;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Predicate;

/**
 * The benchmark processes in memory, written independently of the checker's arithmetic, with one
 * optional defect. Callers synchronize on it.
 */
public final class FakeEngine {
  /** What the engine does wrong, at every {@link #DEFECT_INTERVAL}th opportunity. */
  public enum Defect {
    NONE,
    /** Not wrong: refuses commands without applying them. */
    REFUSE_COMMAND,
    LOSE_MESSAGE,
    DUPLICATE_MESSAGE,
    APPLY_REFUSED_MESSAGE,
    FORGET_MESSAGE_IDS,
    LOSE_INSTANCE,
    DUPLICATE_INSTANCE,
    LEASE_TWICE,
    APPLY_COMPLETION_TWICE
  }

  private static final int DEFECT_INTERVAL = 10;
  private static final ObjectMapper JSON = new ObjectMapper();

  /** A stream or a poll. {@code sink} returns whether it takes more jobs. */
  record Consumer(String type, long timeoutMs, Predicate<ActivatedJob> sink) {}

  private static final class Instance {
    long key;

    /** The process id with %s for its name, which gives the job types. */
    String nameFormat;

    ObjectNode variables;
    int tokenCount;
  }

  private static final class Job {
    long key;
    String type;
    Instance instance;
    int ticket;
    int retries = 3;
    long deadlineMs;
  }

  private final Defect defect;
  private final Map<Long, Instance> instances = new HashMap<>();
  private final Map<String, Long> creationResults = new HashMap<>();
  private final Map<String, Instance> subscriptions = new HashMap<>();
  private final Map<String, List<PublishMessageRequest>> bufferedMessages = new HashMap<>();
  private final Set<String> seenIds = new HashSet<>();
  private final Set<String> processIds = ConcurrentHashMap.newKeySet();
  private final Map<Long, Job> jobs = new HashMap<>();
  private final Map<String, Queue<Job>> activatableJobs = new HashMap<>();
  private final Map<String, Queue<Consumer>> consumers = new HashMap<>();
  private long nextKey = 1;
  private long opportunityCount;

  FakeEngine(Defect defect) {
    this.defect = defect;
  }

  public synchronized int getInstanceCount() {
    return instances.size();
  }

  private boolean injectsDefect(Defect candidate) {
    return defect == candidate && ++opportunityCount % DEFECT_INTERVAL == 0;
  }

  void refuseIf(Defect candidate) {
    if (injectsDefect(candidate)) {
      throw Status.RESOURCE_EXHAUSTED.asRuntimeException();
    }
  }

  public Set<String> getProcessIds() {
    return processIds;
  }

  long createInstance(CreateProcessInstanceRequest request, String idempotencyKey) {
    return creationResults.computeIfAbsent(
        idempotencyKey,
        _ -> {
          if (injectsDefect(Defect.DUPLICATE_INSTANCE)) {
            startInstance(request);
          }
          return injectsDefect(Defect.LOSE_INSTANCE) ? nextKey++ : startInstance(request);
        });
  }

  private long startInstance(CreateProcessInstanceRequest request) {
    Instance instance = new Instance();
    instance.key = nextKey++;
    processIds.add(request.getBpmnProcessId());
    instance.nameFormat = request.getBpmnProcessId().replaceFirst("^(tierflow-)?[a-z]+", "$1%s");
    instance.variables = (ObjectNode) parseJson(request.getVariables());
    instances.put(instance.key, instance);
    if (instance.variables.path("resumed").asBoolean(true)) {
      beginWait(instance);
    } else {
      createJob(instance, "print-label", 0);
    }
    return instance.key;
  }

  private void beginWait(Instance instance) {
    JsonNode variables = instance.variables;
    List<String> keys = new ArrayList<>();
    keys.add(variables.path("shipmentId").asText(variables.path("depotId").asText()));
    if (variables.path("customsAction").asInt(-1) == 0) {
      keys.add(variables.get("customsReference").asText());
    }
    instance.tokenCount = keys.size();
    for (String key : keys) {
      subscriptions.put(key, instance);
      bufferedMessages.getOrDefault(key, List.of()).forEach(this::correlateMessage);
      bufferedMessages.remove(key);
    }
  }

  void publishMessage(PublishMessageRequest message) {
    if (!seenIds.add(message.getMessageId()) && defect != Defect.FORGET_MESSAGE_IDS) {
      throw Status.ALREADY_EXISTS.asRuntimeException();
    }
    boolean isPlain = message.getVariables().contains("\"action\":0");
    if (isPlain && injectsDefect(Defect.LOSE_MESSAGE)) {
      return;
    }
    if (isPlain && injectsDefect(Defect.DUPLICATE_MESSAGE)) {
      correlateMessage(message);
    }
    correlateMessage(message);
    refuseIf(Defect.APPLY_REFUSED_MESSAGE);
  }

  private void correlateMessage(PublishMessageRequest message) {
    String key = message.getCorrelationKey();
    Instance instance = subscriptions.get(key);
    if (instance == null) {
      bufferedMessages.computeIfAbsent(key, _ -> new ArrayList<>()).add(message);
      return;
    }
    JsonNode payload = parseJson(message.getVariables());
    boolean isCustoms = message.getName().endsWith("customs");
    String checksumName = isCustoms ? "customsChecksum" : "checksum";
    long factor = message.getName().endsWith("depot") ? 1 : 31;
    long checksum = instance.variables.get(checksumName).asLong() * factor;
    instance.variables.put(
        checksumName, (checksum + payload.get("value").asLong()) % 1_000_000_007);
    addToVariable(instance, isCustoms ? "customsCount" : "count", 1);
    int action = payload.get("action").asInt();
    if (action > 0) {
      instance.tokenCount++;
      createJob(instance, "notify-customer", action);
    } else if (action < 0) {
      subscriptions.remove(key);
      endToken(instance);
    }
  }

  private static void addToVariable(Instance instance, String name, long amount) {
    instance.variables.put(name, instance.variables.get(name).asLong() + amount);
  }

  private void endToken(Instance instance) {
    if (--instance.tokenCount == 0) {
      createJob(instance, "send-invoice", 0);
    }
  }

  private void createJob(Instance instance, String type, int ticket) {
    Job job = new Job();
    job.key = nextKey++;
    job.type = type;
    job.instance = instance;
    job.ticket = ticket;
    jobs.put(job.key, job);
    offerJob(job);
    if (injectsDefect(Defect.LEASE_TWICE)) {
      offerJob(job);
    }
  }

  private void offerJob(Job job) {
    job.deadlineMs = Long.MAX_VALUE;
    String type = job.instance.nameFormat.formatted(job.type);
    activatableJobs.computeIfAbsent(type, _ -> new ArrayDeque<>()).add(job);
    dispatchJobs(type);
  }

  void addConsumer(Consumer consumer) {
    consumers.computeIfAbsent(consumer.type(), _ -> new ArrayDeque<>()).add(consumer);
    dispatchJobs(consumer.type());
  }

  boolean removeConsumer(Consumer consumer) {
    return consumers.get(consumer.type()).removeIf(each -> each == consumer);
  }

  private void dispatchJobs(String type) {
    Queue<Job> waitingJobs = activatableJobs.computeIfAbsent(type, _ -> new ArrayDeque<>());
    Queue<Consumer> waitingConsumers = consumers.computeIfAbsent(type, _ -> new ArrayDeque<>());
    while (!waitingJobs.isEmpty() && !waitingConsumers.isEmpty()) {
      Job job = waitingJobs.remove();
      if (!jobs.containsKey(job.key)) {
        continue;
      }
      Consumer consumer = waitingConsumers.remove();
      job.deadlineMs = System.currentTimeMillis() + consumer.timeoutMs();
      ActivatedJob activated =
          ActivatedJob.newBuilder()
              .setKey(job.key)
              .setProcessInstanceKey(job.instance.key)
              .setRetries(job.retries)
              .setDeadline(job.deadlineMs)
              .setVariables(job.instance.variables.put("ticket", job.ticket).toString())
              .build();
      if (consumer.sink().test(activated)) {
        waitingConsumers.add(consumer);
      }
    }
  }

  void expireLeases() {
    long nowMs = System.currentTimeMillis();
    jobs.values().stream().filter(job -> job.deadlineMs <= nowMs).toList().forEach(this::offerJob);
  }

  void failJob(long key, int retries, String idempotencyKey) {
    if (!seenIds.contains(idempotencyKey)) {
      Job job = requireFound(jobs.get(key));
      seenIds.add(idempotencyKey);
      job.retries = retries;
      offerJob(job);
    }
  }

  void completeJob(long key, String variables) {
    Job job = requireFound(jobs.remove(key));
    Instance instance = job.instance;
    JsonNode payload = parseJson(variables);
    int factor = injectsDefect(Defect.APPLY_COMPLETION_TWICE) ? 2 : 1;
    addToVariable(instance, "receiptSum", factor * payload.path("receipt").asLong());
    switch (job.type) {
      case "print-label" -> createJob(instance, "customs-check", 0);
      case "customs-check" -> {
        instance.variables.set("customsReference", payload.get("reference"));
        beginWait(instance);
      }
      case "notify-customer" -> endToken(instance);
      default -> instances.remove(instance.key);
    }
  }

  void cancelInstance(long key) {
    requireFound(instances.remove(key));
  }

  private static <T> T requireFound(T value) {
    if (value == null) {
      throw Status.NOT_FOUND.asRuntimeException();
    }
    return value;
  }

  private static JsonNode parseJson(String json) {
    try {
      return JSON.readTree(json);
    } catch (JsonProcessingException e) {
      throw Status.INVALID_ARGUMENT.withCause(e).asRuntimeException();
    }
  }
}
