package io.tierflow.bpmn.model;

import io.tierflow.bpmn.expression.VariableMappings;
import org.jspecify.annotations.Nullable;

/**
 * The attributes that every element has.
 *
 * @param name the label in the diagram, or the empty string
 * @param typeName the XML local name, such as {@code serviceTask}
 */
record ElementHeader(
    int index,
    String id,
    String name,
    String typeName,
    @Nullable FlowNode flowScope,
    VariableMappings inputMappings,
    VariableMappings outputMappings) {}
