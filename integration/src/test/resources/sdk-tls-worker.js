// A polling worker of @camunda8/sdk that prints a line for each job. The environment has the address, the CA and the token.
// Arguments: the job type, and whether a call precedes the worker's creation.
const { Camunda8 } = require('@camunda8/sdk');

const [taskType, awaitsTopology] = process.argv.slice(2);
const client = new Camunda8({ CAMUNDA_AUTH_STRATEGY: 'BEARER' }).getZeebeGrpcApiClient();

function taskHandler(job) {
  console.log(`\nreceived ${job.key}`);
  return job.complete({});
}

if (awaitsTopology === 'true') {
  client.topology().then(() => client.createWorker({ taskType, taskHandler }));
} else {
  client.createWorker({ taskType, taskHandler });
}
