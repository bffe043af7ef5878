package io.tierflow.runtime;

import java.util.concurrent.Executor;
import java.util.random.RandomGenerator;

/**
 * Everything outside a deterministic state machine, for the components of one event loop.
 *
 * @param random confined to {@code loop}
 * @param readPool runs short reads concurrently and in any order
 * @param stateWriter runs key-value store writes one at a time, in submission order
 * @param backgroundPool runs long work such as scans, in any order
 * @param storePool creates, flushes and deletes stores, which can block for seconds, in any order
 * @param compilerPool compiles the definitions that requests and instances wait for, in any order
 * @param deploymentPool validates and prepares new deployments, in any order
 */
public record LoopContext(
    int nodeId,
    EventLoop loop,
    RandomGenerator random,
    Network network,
    Executor readPool,
    Executor stateWriter,
    Executor backgroundPool,
    Executor storePool,
    Executor compilerPool,
    Executor deploymentPool) {

  public LoopContext withNetwork(Network newNetwork) {
    return new LoopContext(
        nodeId,
        loop,
        random,
        newNetwork,
        readPool,
        stateWriter,
        backgroundPool,
        storePool,
        compilerPool,
        deploymentPool);
  }

  /** Returns an adapter that runs work on {@code executor} and continues on this loop. */
  public BlockingExecutor bindExecutor(Executor executor) {
    return new BlockingExecutor(executor, loop);
  }
}
