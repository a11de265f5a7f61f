// Loaded into each of Zero's processes. It has no setting for its address, and would listen on all of them.
import { Server } from 'node:net'

const listen = Server.prototype.listen
Server.prototype.listen = function (options, ...rest) {
  return listen.call(this, options?.host === '::' ? { ...options, host: '127.0.0.1' } : options, ...rest)
}

// Its workers are detached, and must not outlive a run.
process.on('disconnect', () => process.kill(process.pid, 'SIGKILL'))
