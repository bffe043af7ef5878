package io.tierflow.gateway.deployment;

import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import com.google.protobuf.ByteString;
import io.tierflow.bpmn.InvalidModelException;
import io.tierflow.bpmn.ProcessCache;
import io.tierflow.bpmn.model.ExecutableProcess;
import io.tierflow.bpmn.model.StartEvent;
import io.tierflow.bpmn.xml.XmlParser;
import io.tierflow.gateway.api.CallOptions;
import io.tierflow.gateway.call.CallResult;
import io.tierflow.gateway.deployment.ResourceReads.ReadFailure;
import io.tierflow.protocol.DeployedDefinition;
import io.tierflow.protocol.schema.BindingSelector;
import io.tierflow.protocol.schema.ResourceDefinition.Kind;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Predicate;

/** Reads process definitions. Call on an I/O thread; callbacks run on the same thread. */
public final class DefinitionQueries {
  private static final int MAX_CACHED_BYTES = 8 << 20;
  private static final int ENTRY_OVERHEAD_BYTES = 128;

  /** What only the model says. An absent text is empty. */
  public record Attributes(String name, String versionTag, boolean hasStartForm) {}

  /** An undeleted version of a process. */
  public record ProcessVersion(
      DeployedDefinition definition, boolean isLatest, Attributes attributes) {}

  private final ResourceReads reads;
  private final ProcessCache processCache;

  /** A search would otherwise compile every model again. */
  private final Cache<Long, Attributes> attributesByKey =
      CacheBuilder.newBuilder()
          .maximumWeight(MAX_CACHED_BYTES)
          .weigher((Long _, Attributes cached) ->
              ENTRY_OVERHEAD_BYTES + cached.name().length() + cached.versionTag().length())
          .build();

  public DefinitionQueries(ResourceReads reads, ProcessCache processCache) {
    this.reads = reads;
    this.processCache = processCache;
  }

  /**
   * Passes the processes that satisfy {@code filter} to {@code view}, which runs on another thread.
   * It compiles one model per task, so that other calls wait for at most one.
   */
  public void listProcesses(
      Predicate<DeployedDefinition> filter,
      Function<List<ProcessVersion>, byte[]> view,
      CallOptions options,
      Consumer<byte[]> callback,
      Consumer<CallResult> onFailure) {
    reads.startRead(
        0,
        0,
        options,
        onFailure,
        reads.loader,
        read -> {
          List<DeployedDefinition> definitions =
              reads.catalog.getDefinitions().stream()
                  .filter(found -> found.getKind() == Kind.PROCESS && found.existsAt(read.sequence))
                  .filter(filter)
                  .toList();
          loadProcesses(
              read,
              definitions,
              new ArrayList<>(),
              processes -> {
                byte[] reply = view.apply(processes);
                read.sendReply(reply.length, () -> callback.accept(reply));
              });
        });
  }

  /** The result has the bytes that were deployed. */
  public void getXml(
      long definitionKey,
      CallOptions options,
      Consumer<ByteString> callback,
      Consumer<CallResult> onFailure) {
    reads.startRead(
        0,
        0,
        options,
        onFailure,
        reads.loader,
        read -> {
          ByteString stored = reads.readResource(read.getProcess(definitionKey)).getContent();
          // The stock clients decode every response as UTF-8.
          ByteString content = ByteString.copyFrom(XmlParser.convertToUtf8(stored.toByteArray()));
          read.sendReply(content.size(), () -> callback.accept(content));
        });
  }

  private void loadProcesses(
      ResourceReads.Read read,
      List<DeployedDefinition> definitions,
      List<ProcessVersion> loaded,
      Consumer<List<ProcessVersion>> onLoaded)
      throws ReadFailure, InvalidModelException {
    boolean hasCompiled = false;
    while (loaded.size() < definitions.size() && !hasCompiled) {
      DeployedDefinition definition = definitions.get(loaded.size());
      Attributes attributes = attributesByKey.getIfPresent(definition.getKey());
      if (attributes == null) {
        hasCompiled = true;
        attributes = describeModel(reads.loadProcess(definition, processCache));
        attributesByKey.put(definition.getKey(), attributes);
      }
      // The catalog can be ahead of the sequence at which the versions were listed.
      BindingSelector latest =
          BindingSelector.newBuilder().setKind(Kind.PROCESS).setId(definition.getId()).build();
      boolean isLatest = definition.equals(reads.catalog.findSelected(latest, read.sequence));
      loaded.add(new ProcessVersion(definition, isLatest, attributes));
    }
    if (loaded.size() == definitions.size()) {
      onLoaded.accept(loaded);
    } else {
      read.continueOn(reads.loader, _ -> loadProcesses(read, definitions, loaded, onLoaded));
    }
  }

  private static Attributes describeModel(ExecutableProcess process) {
    StartEvent start = process.getNoneStartEvent();
    return new Attributes(
        process.getName(),
        process.getVersionTag(),
        start != null && process.getFormsByElementId().containsKey(start.getId()));
  }
}
