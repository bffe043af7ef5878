package io.tierflow.storage;

/** The verification of one file. {@code work} blocks, and reports damage to the file's owner. */
public record VerificationTask(long sizeBytes, Runnable work) {}
