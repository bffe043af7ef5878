package io.tierflow.bpmn.model;

import io.tierflow.bpmn.expression.Expression;

/**
 * The process or decision that an activity calls. Both expressions evaluate to strings.
 *
 * @param versionTag evaluated only for the binding type {@code versionTag}
 */
public record CalledDefinition(Expression id, Binding.Type bindingType, Expression versionTag) {}
