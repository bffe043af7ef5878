// Runs shipments one after another with @camunda8/sdk, and prints a line for each.
// Arguments: grpc, stream or rest; the model file; the process id. The environment has the addresses.
const assert = require('node:assert');
const { Camunda8 } = require('@camunda8/sdk');

const [mode, modelFile, processId] = process.argv.slice(2);
const camunda = new Camunda8({ CAMUNDA_AUTH_STRATEGY: 'NONE' });
const client = mode === 'rest' ? camunda.getCamundaRestClient() : camunda.getZeebeGrpcApiClient();
const handleJob = (job) => job.complete({ [job.elementId]: 'done' });

async function runShipments() {
  await (mode === 'rest'
    ? client.deployResourcesFromFiles([modelFile])
    : client.deployResource({ processFilename: modelFile }));
  if (mode === 'grpc') {
    // After DEADLINE_EXCEEDED, this call would start instances for ever and never return.
    await assert.rejects(
      client.createProcessInstanceWithResult({
        bpmnProcessId: processId,
        variables: { shipmentId: 'timed-out' },
        requestTimeout: 2000,
      }),
      /has not ended in time/,
    );
  }
  for (const type of [`${processId}-book-carrier`, `${processId}-send-invoice`]) {
    const settings = { type, worker: 'sdk', timeout: 60_000 };
    if (mode === 'rest') {
      client.createJobWorker({ ...settings, maxJobsToActivate: 32, jobHandler: handleJob });
    } else if (mode === 'stream') {
      await client.streamJobs({ ...settings, tenantIds: ['<default>'], taskHandler: handleJob });
    } else {
      client.createWorker({ taskType: type, taskHandler: handleJob });
    }
  }
  for (let index = 0; ; index++) {
    const shipmentId = `s-${index}`;
    await client.publishMessage({
      name: `${processId}-delivered`,
      correlationKey: shipmentId,
      timeToLive: 60_000,
      variables: { weightKg: index },
    });
    const { variables } = await client.createProcessInstanceWithResult({
      [mode === 'rest' ? 'processDefinitionId' : 'bpmnProcessId']: processId,
      variables: { shipmentId },
    });
    if (variables['send-invoice'] !== 'done' || variables.weightKg !== index) {
      throw new Error(`Unexpected variables: ${JSON.stringify(variables)}`);
    }
    console.log(`completed ${shipmentId}`);
  }
}

runShipments().catch((failure) => {
  console.error(failure);
  process.exit(1);
});
