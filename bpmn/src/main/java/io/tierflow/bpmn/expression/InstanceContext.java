package io.tierflow.bpmn.expression;

import io.tierflow.bpmn.json.JsonDocuments;
import io.tierflow.bpmn.json.JsonVariable;
import java.util.List;
import org.camunda.feel.syntaxtree.Ref;

/** The context {@code camunda} that expressions see, unless a variable has that name. */
public final class InstanceContext {
  public static final String NAME = "camunda";

  static final String INSTANCE_ENTRY = "processInstance";

  private InstanceContext() {}

  /** Returns the context as JSON. An empty {@code businessId} becomes null. */
  public static byte[] encodeContext(long processInstanceKey, String businessId) {
    byte[] instance =
        JsonDocuments.joinObject(
            List.of(
                new JsonVariable("key", JsonDocuments.encodeLong(processInstanceKey)),
                new JsonVariable(
                    "businessId",
                    businessId.isEmpty()
                        ? JsonDocuments.encodeNull()
                        : JsonDocuments.encodeString(businessId))));
    return JsonDocuments.joinObject(List.of(new JsonVariable(INSTANCE_ENTRY, instance)));
  }

  /** Returns whether {@code path} leads into the context's entry {@code entryName}. */
  static boolean startsWithEntry(Ref path, String entryName) {
    return path.names().take(2).mkString(".").equals(NAME + "." + entryName);
  }
}
