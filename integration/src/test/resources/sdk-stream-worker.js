// A streaming worker of @camunda8/sdk that prints a line for each job.
// Arguments: the job type, and further options of streamJobs as JSON. The environment has the address.
const { Camunda8 } = require('@camunda8/sdk');

const [type, options] = process.argv.slice(2);
const client = new Camunda8({ CAMUNDA_AUTH_STRATEGY: process.env.CAMUNDA_AUTH_STRATEGY ?? 'NONE' }).getZeebeGrpcApiClient();

function taskHandler(job) {
  console.log(`\nreceived ${job.key}`);
  return job.complete({});
}

// The SDK rejects a private CA unless another call precedes the stream.
Promise.resolve(process.env.CAMUNDA_CUSTOM_ROOT_CERT_PATH && client.topology())
  .then(() => client.streamJobs({ type, worker: 'sdk', timeout: 60_000, taskHandler, ...JSON.parse(options) }))
  .then(() => console.log('\nopen'));
