// A streaming worker of @camunda8/sdk with default settings. Arguments: GRPC_ADDRESS JOB_TYPE.
// It prints "opening", then "started" once streamJobs has resolved, and "completed KEY" for each job.
const { Camunda8 } = require('@camunda8/sdk');

const [address, type] = process.argv.slice(2);
const client = new Camunda8({ ZEEBE_GRPC_ADDRESS: address, CAMUNDA_AUTH_STRATEGY: 'NONE' }).getZeebeGrpcApiClient();

async function handleJob(job) {
  const acknowledgement = await job.complete({});
  console.log(`\ncompleted ${job.key}`);
  return acknowledgement;
}

async function runWorker() {
  const started = client.streamJobs({ type, worker: 'worker', timeout: 60_000, taskHandler: handleJob });
  console.log('\nopening');
  await started;
  console.log('\nstarted');
}

runWorker();
