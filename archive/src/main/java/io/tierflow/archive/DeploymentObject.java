package io.tierflow.archive;

import io.tierflow.archive.schema.DeploymentBatch;
import io.tierflow.archive.schema.StoredObject;
import io.tierflow.protocol.schema.Deployment;
import java.io.IOException;
import java.util.List;

/** The deployments with the sequences from the object's start to its end. */
public record DeploymentObject(DataFiles files, StoredObject object) {
  /** Blocks. */
  public List<Deployment> readDeployments() throws IOException {
    return files.readObject(object, DeploymentBatch.parser()).getDeploymentsList();
  }
}
