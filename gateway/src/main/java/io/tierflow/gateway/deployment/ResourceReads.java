package io.tierflow.gateway.deployment;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;

import com.google.common.util.concurrent.MoreExecutors;
import io.tierflow.bpmn.CompiledResource;
import io.tierflow.bpmn.InvalidModelException;
import io.tierflow.bpmn.ProcessCache;
import io.tierflow.bpmn.model.ExecutableProcess;
import io.tierflow.gateway.api.CallOptions;
import io.tierflow.gateway.api.ClientApi;
import io.tierflow.gateway.api.ReplyQueue;
import io.tierflow.gateway.call.CallResult;
import io.tierflow.gateway.call.Outcome;
import io.tierflow.protocol.DefinitionCatalog;
import io.tierflow.protocol.DeployedDefinition;
import io.tierflow.protocol.DeploymentReader;
import io.tierflow.protocol.Deployments;
import io.tierflow.protocol.Limits;
import io.tierflow.protocol.schema.Deployment;
import io.tierflow.protocol.schema.Metadata;
import io.tierflow.protocol.schema.Resource;
import io.tierflow.protocol.schema.ResourceDefinition.Kind;
import java.util.concurrent.Executor;
import java.util.concurrent.Semaphore;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Runs the calls that a gateway answers from its node's copy of the deployments.
 *
 * <p>That copy may lack a deployment or deletion that another node has acknowledged. Every
 * partition has installed it by then, so a call asks any partition how many entries it has, waits
 * until the copy has as many, and looks only at those. This needs no control leader.
 */
public final class ResourceReads {
  private static final Logger LOG = LoggerFactory.getLogger(ResourceReads.class);
  static final int MAX_PENDING_BYTES = 64 << 20;
  private static final int CALL_OVERHEAD_BYTES = 4 << 10;
  private static final long METADATA_POLL_MILLIS = 10;

  private static final CallResult TIMED_OUT =
      CallResult.createFailure(
          Outcome.UNAVAILABLE,
          "The call timed out while it waited for this node's copy of the deployments, or behind other calls");

  /** A part of a call. It answers the call, throws, or passes the call on to the next step. */
  interface Step {
    void runStep(Read read) throws ReadFailure, InvalidModelException;
  }

  /** Ends a call with a status other than OK. */
  static final class ReadFailure extends Exception {
    private final Outcome outcome;

    ReadFailure(Outcome outcome, String message) {
      super(message, null, false, false);
      this.outcome = outcome;
    }
  }

  final DefinitionCatalog catalog;

  /** Reads and compiles one resource at a time, which leaves a thread for running instances. */
  final Executor loader;

  private final ClientApi api;
  private final DeploymentReader deployments;
  private final Semaphore freeBytes = new Semaphore(MAX_PENDING_BYTES);

  public ResourceReads(
      ClientApi api,
      DefinitionCatalog catalog,
      DeploymentReader deployments,
      Executor compilerPool) {
    this.api = api;
    this.catalog = catalog;
    this.deployments = deployments;
    loader = MoreExecutors.newSequentialExecutor(compilerPool);
  }

  /**
   * Call on an I/O thread. Runs {@code step} on {@code executor} once the catalog is current.
   *
   * @param minSequence the entries that the request depends on, which may not be acknowledged yet
   */
  void startRead(
      int requestBytes,
      long minSequence,
      CallOptions options,
      Consumer<CallResult> onFailure,
      Executor executor,
      Step step) {
    Read read = new Read(requestBytes + CALL_OVERHEAD_BYTES, options, onFailure);
    if (!freeBytes.tryAcquire(read.sizeBytes)) {
      onFailure.accept(ClientApi.QUEUE_FULL);
      return;
    }
    api.getDeploymentSequence(
        options,
        result -> {
          if (result.isOk()) {
            read.sequence = Math.max(minSequence, result.response().getDeploymentSequence());
            read.nowMillis = result.response().getCalendarMillis();
            read.waitForMetadata(executor, step);
          } else {
            read.sendFailure(result);
          }
        });
  }

  /** Blocks. Returns the resource of {@code definition} with its content. */
  Resource readResource(DeployedDefinition definition) throws ReadFailure {
    Deployment deployment = deployments.readDeployment(definition.getDeployment().getSequence());
    if (deployment == null) {
      throw new ReadFailure(
          Outcome.UNAVAILABLE, "This node is replacing its damaged copy of the resource");
    }
    Resource resource = deployment.getResources(definition.getResourceIndex());
    if (Deployments.isContentRemoved(resource)) {
      throw new ReadFailure(
          Outcome.UNAVAILABLE, "The resource was deleted during the call; repeat the call");
    }
    return resource;
  }

  /** Blocks. */
  ExecutableProcess loadProcess(DeployedDefinition definition, ProcessCache processCache)
      throws ReadFailure, InvalidModelException {
    Resource resource = readResource(definition);
    CompiledResource compiled =
        processCache.getOrCompileDeployed(
            resource.getName(),
            resource.getContent().toByteArray(),
            resource.getIndexTables().toByteArray());
    return compiled.getProcesses().get(compiled.getProcessIndex(definition.getId()));
  }

  /** One call. Its steps run one after another, on different threads. */
  final class Read {
    final int sizeBytes;
    private final CallOptions options;
    private final Consumer<CallResult> onFailure;
    private final ReplyQueue replies = api.getReplyQueue();
    private final long deadlineNanos;

    /** The number of entries that the call must consider. */
    long sequence;

    /** The time of the partition that gave {@link #sequence}. */
    long nowMillis;

    private Read(int sizeBytes, CallOptions options, Consumer<CallResult> onFailure) {
      this.sizeBytes = sizeBytes;
      this.options = options;
      this.onFailure = onFailure;
      deadlineNanos =
          System.nanoTime()
              + MILLISECONDS.toNanos(Math.min(options.timeoutMillis(), Limits.MAX_RETRY_MILLIS));
    }

    DeployedDefinition getProcess(long definitionKey) throws ReadFailure {
      DeployedDefinition definition = catalog.findByKey(definitionKey);
      if (definition == null
          || definition.getKind() != Kind.PROCESS
          || !definition.existsAt(sequence)) {
        throw new ReadFailure(
            Outcome.NOT_FOUND, "No process definition has the key " + definitionKey);
      }
      return definition;
    }

    /** Skips {@code step} if the client has gone or the call has timed out by then. */
    void continueOn(Executor executor, Step step) {
      executor.execute(() -> {
        try {
          if (isOver()) {
            sendFailure(TIMED_OUT);
          } else {
            step.runStep(this);
          }
        } catch (ReadFailure e) {
          sendFailure(CallResult.createFailure(e.outcome, String.valueOf(e.getMessage())));
        } catch (InvalidModelException | RuntimeException | StackOverflowError e) {
          LOG.error("A deployed resource cannot be used", e);
          sendFailure(CallResult.createFailure(Outcome.INTERNAL, "The call failed: " + e));
        }
      });
    }

    /** Runs {@code reply} on the I/O thread, unless clients have too many unread bytes. */
    void sendReply(int replyBytes, Runnable reply) {
      freeBytes.release(sizeBytes);
      api.getResponseLimiter().sendReply(replies, replyBytes, reply, onFailure);
    }

    private void sendFailure(CallResult failure) {
      sendReply(0, () -> onFailure.accept(failure));
    }

    private boolean isOver() {
      return options.isCancelled().getAsBoolean()
          || NANOSECONDS.toMillis(deadlineNanos - System.nanoTime()) < 0;
    }

    private void waitForMetadata(Executor executor, Step step) {
      Metadata metadata = api.getMetadata();
      if (metadata.getDeploymentsCount() >= sequence) {
        continueOn(
            executor,
            read -> {
              catalog.addEntries(metadata.getDeploymentsList());
              step.runStep(read);
            });
      } else if (isOver()) {
        sendFailure(TIMED_OUT);
      } else {
        replies.scheduleOnIoThread(METADATA_POLL_MILLIS, () -> waitForMetadata(executor, step));
      }
    }
  }
}
