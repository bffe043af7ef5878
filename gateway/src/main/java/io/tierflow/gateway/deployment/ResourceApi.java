package io.tierflow.gateway.deployment;

/** The operations of the client APIs on deployed resources. */
public record ResourceApi(
    Deployer deployer, DecisionCalls decisions, FormQueries forms, DefinitionQueries definitions) {}
