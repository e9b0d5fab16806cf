// A link that can be slowed. It has a thread of its own, as a test's thread stands still while a command runs.
import { once } from 'node:events';
import { connect, createServer } from 'node:net';
import { isMainThread, parentPort, Worker } from 'node:worker_threads';

const packet = 1400; // bytes

/** Serves a station behind a relay. Returns a function that sets its rate, in bytes a second, and its delay each way, in ms. */
export async function serveBehindRelay(t, station) {
  const relay = new Worker(new URL(import.meta.url));
  t.after(() => relay.terminate());
  const [address] = await once(relay, 'message');
  station.flags = ['--advertise', address];
  await station.serve();
  relay.postMessage({ port: station.listen.split(':')[1] });
  station.listen = address;
  return link => relay.postMessage(link);
}

function carry(link, from, to) {
  let [free, last] = [0, Promise.resolve()];
  const later = (size, work) => {
    free = Math.max(free, Date.now()) + (1000 * size) / link.rate;
    const due = free + link.delay;
    last = last.then(() => due > Date.now() && new Promise(resolve => setTimeout(resolve, due - Date.now()))).then(work);
  };
  from.on('data', bytes => {
    for (let at = 0; at < bytes.length; at += packet) {
      const part = bytes.subarray(at, at + packet);
      later(part.length, () => to.write(part));
    }
  });
  from.on('error', () => {}).on('close', () => later(0, () => to.destroy()));
}

if (!isMainThread) {
  const link = { rate: Infinity, delay: 0 };
  parentPort.on('message', change => Object.assign(link, change));
  const server = createServer(boat => {
    const station = connect(link.port, '127.0.0.1');
    carry(link, boat, station);
    carry(link, station, boat);
  });
  server.listen(0, '127.0.0.1', () => parentPort.postMessage(`127.0.0.1:${server.address().port}`));
}
