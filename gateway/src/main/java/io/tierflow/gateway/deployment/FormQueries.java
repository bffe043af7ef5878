package io.tierflow.gateway.deployment;

import static java.util.Objects.requireNonNull;

import io.tierflow.bpmn.FormSchema;
import io.tierflow.bpmn.InvalidModelException;
import io.tierflow.bpmn.ProcessCache;
import io.tierflow.bpmn.model.ExecutableProcess;
import io.tierflow.bpmn.model.FormLink;
import io.tierflow.bpmn.model.StartEvent;
import io.tierflow.gateway.api.CallOptions;
import io.tierflow.gateway.call.CallResult;
import io.tierflow.gateway.call.Outcome;
import io.tierflow.gateway.deployment.ResourceReads.Read;
import io.tierflow.gateway.deployment.ResourceReads.ReadFailure;
import io.tierflow.protocol.Bindings;
import io.tierflow.protocol.DeployedDefinition;
import io.tierflow.protocol.schema.BindingSelector;
import io.tierflow.protocol.schema.Resource;
import io.tierflow.protocol.schema.ResourceDefinition.Kind;
import io.tierflow.protocol.schema.UserTaskView;
import java.util.Optional;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Finds the linked form of an element. Call on an I/O thread; callbacks run on the same thread. */
public final class FormQueries {
  /** {@code schema} is the text of the resource. */
  public record Form(DeployedDefinition definition, String schema) {}

  private final ResourceReads reads;
  private final ProcessCache processCache;

  public FormQueries(ResourceReads reads, ProcessCache processCache) {
    this.reads = reads;
    this.processCache = processCache;
  }

  /** The result is empty if the process has no none start event with a linked form. */
  public void getStartForm(
      long definitionKey,
      CallOptions options,
      Consumer<Optional<Form>> callback,
      Consumer<CallResult> onFailure) {
    reads.startRead(
        0,
        0,
        options,
        onFailure,
        reads.loader,
        read -> {
          DeployedDefinition definition = read.getProcess(definitionKey);
          ExecutableProcess process = reads.loadProcess(definition, processCache);
          StartEvent start = process.getNoneStartEvent();
          FormLink link = start == null ? null : process.getFormsByElementId().get(start.getId());
          sendForm(read, definition, link, read.sequence, callback);
        });
  }

  /** Resolves the binding as of the task's creation. The result is empty without a linked form. */
  public void getUserTaskForm(
      UserTaskView task,
      CallOptions options,
      Consumer<Optional<Form>> callback,
      Consumer<CallResult> onFailure) {
    reads.startRead(
        task.getSerializedSize(),
        task.getDeploymentSequence(),
        options,
        onFailure,
        reads.loader,
        read -> {
          // A task keeps its form when it migrates to a model that links another one.
          DeployedDefinition form = reads.catalog.findByKey(task.getFormKey());
          if (form != null) {
            sendForm(read, form, callback);
            return;
          }
          DeployedDefinition definition =
              requireNonNull(reads.catalog.findByKey(task.getDefinition().getDefinitionKey()));
          FormLink link =
              reads
                  .loadProcess(definition, processCache)
                  .getFormsByElementId()
                  .get(task.getElementId());
          long sequence =
              task.getDeploymentSequence() == 0 ? read.sequence : task.getDeploymentSequence();
          sendForm(read, definition, task.getIgnoresFormLink() ? null : link, sequence, callback);
        });
  }

  private void sendForm(
      Read read,
      DeployedDefinition process,
      @Nullable FormLink link,
      long bindingSequence,
      Consumer<Optional<Form>> callback)
      throws ReadFailure, InvalidModelException {
    if (link == null) {
      read.sendReply(0, () -> callback.accept(Optional.empty()));
      return;
    }
    BindingSelector selector = createSelector(link, process);
    DeployedDefinition definition = reads.catalog.findSelected(selector, bindingSequence);
    if (definition == null) {
      throw new ReadFailure(
          Outcome.NOT_FOUND,
          "No form '%s' was found%s. For a user task, only a form that was deployed before its creation counts"
              .formatted(link.formId(), Bindings.describeCondition(selector)));
    }
    sendForm(read, definition, callback);
  }

  private void sendForm(Read read, DeployedDefinition definition, Consumer<Optional<Form>> callback)
      throws ReadFailure, InvalidModelException {
    if (!definition.existsAt(read.sequence)) {
      throw new ReadFailure(
          Outcome.NOT_FOUND,
          "Version %d of form '%s' is deleted"
              .formatted(definition.getVersion(), definition.getId()));
    }
    Resource resource = reads.readResource(definition);
    FormSchema schema =
        FormSchema.parseResource(resource.getName(), resource.getContent().toByteArray());
    Form form = new Form(definition, schema.text());
    read.sendReply(resource.getContent().size(), () -> callback.accept(Optional.of(form)));
  }

  private static BindingSelector createSelector(FormLink link, DeployedDefinition process) {
    BindingSelector.Builder selector =
        BindingSelector.newBuilder().setKind(Kind.FORM).setId(link.formId());
    return switch (link.binding().type()) {
      case LATEST -> selector.build();
      case VERSION_TAG -> selector.setVersionTag(link.binding().versionTag()).build();
      case DEPLOYMENT ->
          selector.setDeploymentSequence(process.getDeployment().getSequence()).build();
    };
  }
}
