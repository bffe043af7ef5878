// A streaming worker of @camunda8/sdk whose client also publishes a message and sends a long poll every second.
// Arguments: GRPC_ADDRESS JOB_TYPE. It prints "started" once streamJobs has resolved, and "completed KEY" for each job.
const { Camunda8 } = require('@camunda8/sdk');

const [address, type] = process.argv.slice(2);
const client = new Camunda8({ ZEEBE_GRPC_ADDRESS: address, CAMUNDA_AUTH_STRATEGY: 'NONE' }).getZeebeGrpcApiClient();

async function handleJob(job) {
  const acknowledgement = await job.complete({});
  console.log(`\ncompleted ${job.key}`);
  return acknowledgement;
}

function publishMessage() {
  client.publishMessage({ name: 'probe', correlationKey: 'key', timeToLive: 0, variables: {} }).catch(console.error);
}

function pollJobs() {
  client.activateJobs({ type: 'other', worker: 'poller', timeout: 60_000, maxJobsToActivate: 1, requestTimeout: 1000 })
    .catch(console.error);
}

async function runWorker() {
  await client.streamJobs({ type, worker: 'worker', timeout: 60_000, taskHandler: handleJob });
  console.log('\nstarted');
  setInterval(publishMessage, 1000);
  setInterval(pollJobs, 1000);
}

runWorker();
