// The Hyperbee2 side of the cold query. The packages come from the folder given.
//
//   node bee.js PACKAGES STORE serve FILE HOST PORT        loads "key<tab>value" lines, prints the tree's key, serves
//   node bee.js PACKAGES STORE query KEY HOST PORT FROM TO prints the values in [FROM, TO), one a line
const fs = require('fs')
const net = require('net')
const path = require('path')
const readline = require('readline')
const { createRequire } = require('module')

const [packages, folder, command, ...args] = process.argv.slice(2)
const fromPackages = createRequire(path.resolve(packages, 'package.json'))
const Corestore = fromPackages('corestore')
const Hyperbee = fromPackages('hyperbee2')
const store = new Corestore(folder)

const BATCH = 100_000

function replicate(socket, initiator) {
  const stream = store.replicate(initiator)
  socket.setNoDelay(true)
  socket.on('error', () => stream.destroy())
  stream.on('error', () => socket.destroy())
  stream.pipe(socket).pipe(stream)
}

async function serve(file, host, port) {
  const tree = new Hyperbee(store)
  await tree.ready()
  let batch = tree.write()
  let count = 0
  for await (const line of readline.createInterface({ input: fs.createReadStream(file) })) {
    const tab = line.indexOf('\t')
    batch.tryPut(Buffer.from(line.slice(0, tab)), Buffer.from(line.slice(tab + 1)))
    if (++count % BATCH === 0) {
      await batch.flush()
      batch = tree.write()
    }
  }
  await batch.flush()
  net.createServer((socket) => replicate(socket, false)).listen(port, host, () => console.log(tree.core.key.toString('hex')))
  process.stdin.on('end', () => process.exit()).resume() // so it never outlives the benchmark
}

async function query(key, host, port, from, to) {
  const tree = new Hyperbee(store, { key: Buffer.from(key, 'hex'), writable: false })
  await tree.ready()
  replicate(net.connect(port, host), true)
  if (tree.core.length === 0) await new Promise((resolve) => tree.core.once('append', resolve))
  const lines = []
  const newline = Buffer.from('\n')
  for await (const { value } of tree.checkout().createReadStream({ gte: Buffer.from(from), lt: Buffer.from(to) })) {
    lines.push(value, newline)
  }
  process.stdout.write(Buffer.concat(lines), () => process.exit())
}

const commands = { serve, query }
commands[command](...args)
