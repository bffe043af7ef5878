package io.tierflow.node;

import io.netty.channel.EventLoopGroup;
import io.tierflow.runtime.LoopContext;
import io.tierflow.runtime.Network;
import io.tierflow.transport.NettyEventLoop;
import io.tierflow.transport.loop.LoopPool;
import java.security.SecureRandom;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.ThreadFactory;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The threads of a node. An exception that escapes any of their tasks ends the process. */
final class NodeThreads {
  private static final Logger LOG = LoggerFactory.getLogger(NodeThreads.class);
  private static final int FATAL_EXIT_CODE = 70;

  /** Reads that reach the disk overlap, so the count does not follow the cores. */
  private static final int READ_THREAD_COUNT = 8;

  private static final int BACKGROUND_THREAD_COUNT = 8;

  /** A compilation holds a whole document in memory, so few run at a time. */
  private static final int COMPILER_THREAD_COUNT = 2;

  /** These threads only wait. Their number bounds a batch of creations or deletions of stores. */
  private static final int STORE_THREAD_COUNT = 64;

  private static final long ARCHIVE_THREAD_IDLE_SECONDS = 60;

  private static final int CORE_COUNT = Runtime.getRuntime().availableProcessors();

  final LoopPool loopPool = new LoopPool("loop", CORE_COUNT, NodeThreads::haltProcess);
  final EventLoopGroup clientLoops =
      loopPool.createGroup("client", Math.clamp(CORE_COUNT / 2, 1, 8));
  final NettyEventLoop loop = createLoop("main");
  final ExecutorService logWriter = createPool("log-writer", 1);
  final ExecutorService stateWriter = createPool("state-writer", 1);
  final ExecutorService readPool = createPool("read", READ_THREAD_COUNT);
  final ExecutorService backgroundPool = createPool("background", BACKGROUND_THREAD_COUNT);
  final ExecutorService storePool = createPool("store", STORE_THREAD_COUNT);
  final ExecutorService compilerPool = createPool("compiler", COMPILER_THREAD_COUNT);
  final ExecutorService deploymentPool = createPool("deployment", COMPILER_THREAD_COUNT);

  private final List<ExecutorService> archivePools = new CopyOnWriteArrayList<>();
  private final List<NettyEventLoop> loops = new ArrayList<>(List.of(loop));

  NodeThreads(int partitionLoopCount) {
    for (int index = 0; index < partitionLoopCount; index++) {
      loops.add(createLoop("partition-" + index));
    }
  }

  /** Returns one context per event loop, that of the main loop first. */
  List<LoopContext> createContexts(int nodeId, Network network) {
    SecureRandom seeds = new SecureRandom();
    return loops.stream()
        .map(eventLoop ->
            new LoopContext(
                nodeId,
                eventLoop,
                new SplittableRandom(seeds.nextLong()),
                network,
                readPool,
                stateWriter,
                backgroundPool,
                storePool,
                compilerPool,
                deploymentPool))
        .toList();
  }

  /** Thread-safe. Its threads mostly wait for the store of a backup, and end when they are idle. */
  ExecutorService createArchivePool(int threadCount) {
    ThreadPoolExecutor pool = createPool("archive-" + archivePools.size(), threadCount);
    pool.setKeepAliveTime(ARCHIVE_THREAD_IDLE_SECONDS, TimeUnit.SECONDS);
    pool.allowCoreThreadTimeOut(true);
    archivePools.add(pool);
    return pool;
  }

  /** Stops the event loops, and waits for the work that the pools have accepted. */
  void stop() {
    clientLoops.shutdownGracefully().awaitUninterruptibly();
    loops.forEach(NettyEventLoop::close);
    // A store can block for minutes, and a backup survives any interruption.
    archivePools.forEach(ExecutorService::shutdownNow);
    List.of(
            logWriter,
            stateWriter,
            readPool,
            backgroundPool,
            storePool,
            compilerPool,
            deploymentPool)
        .forEach(ExecutorService::close);
  }

  private NettyEventLoop createLoop(String name) {
    return new NettyEventLoop(loopPool.createLoop(name), NodeThreads::haltProcess);
  }

  private static ThreadPoolExecutor createPool(String name, int threadCount) {
    ThreadFactory factory =
        Thread.ofPlatform()
            .name(name + "-", 0)
            .daemon()
            .uncaughtExceptionHandler((_, failure) -> haltProcess(failure))
            .factory();
    return new ThreadPoolExecutor(
        threadCount,
        threadCount,
        0,
        TimeUnit.SECONDS,
        new LinkedBlockingQueue<>(),
        factory,
        new ThreadPoolExecutor.DiscardPolicy());
  }

  /**
   * Skips shutdown hooks: after a broken invariant or a failed fsync, nothing more may be written.
   */
  private static void haltProcess(Throwable failure) {
    LOG.error(
        "The node stops after a failure in thread {}", Thread.currentThread().getName(), failure);
    Runtime.getRuntime().halt(FATAL_EXIT_CODE);
  }
}
