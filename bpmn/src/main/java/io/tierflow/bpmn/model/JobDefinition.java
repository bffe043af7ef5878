package io.tierflow.bpmn.model;

import io.tierflow.bpmn.expression.Expression;

/**
 * The job that an element creates.
 *
 * @param type evaluates to a string
 * @param retries evaluates to an integer
 * @param headersJson the task headers as a JSON object of strings
 */
public record JobDefinition(Expression type, Expression retries, String headersJson) {}
