// Real peers, as processes of the binary that `make` builds, and a real browser.
import { execFileSync, spawn } from 'node:child_process';
import { once } from 'node:events';
import { existsSync } from 'node:fs';
import { delimiter, join } from 'node:path';
import { createInterface } from 'node:readline';
import { fileURLToPath } from 'node:url';
import { chromium } from 'playwright-core';

export const inRepository = path => fileURLToPath(new URL(`../../${path}`, import.meta.url));
const binary = inRepository('tidewater');

export const browserPath = process.env.CHROMIUM ?? process.env.PATH.split(delimiter).map(dir => join(dir, 'chromium')).find(existsSync);
export const launch = () => chromium.launch({ executablePath: browserPath, args: ['--disable-gpu'] });

export class Peer {
  listen = '127.0.0.1:0';
  api = '127.0.0.1:0';
  flags = []; // more for serve

  constructor(dir) { this.dir = dir; }

  run(args, input = '') {
    return execFileSync(binary, [...args, '--dir', this.dir], { input, encoding: 'utf8', stdio: 'pipe', maxBuffer: 1 << 28 }).trim();
  }

  commit(...edits) { return this.run(['commit', '-'], edits.map(edit => JSON.stringify(edit)).join('\n')); }

  async serve(env = {}) {
    this.process = spawn(binary, ['serve', '--dir', this.dir, '--listen', this.listen, '--api', this.api, '--sync', 'manual', '--log-level', 'error', ...this.flags],
      { stdio: ['ignore', 'pipe', 'inherit'], env: { ...process.env, ...env } });
    for await (const line of createInterface(this.process.stdout)) {
      this.listen = line.split(' ')[1];
      this.url = `http://${line.match(/api=(\S+)/)[1]}/`;
      return;
    }
    throw new Error('serve ended before it was ready');
  }

  async stop() {
    if (this.process?.kill('SIGKILL')) await once(this.process, 'exit');
  }

  /** Makes a serving boat that has synced with this station. */
  boat(dir, name) { return this.member(dir, name, 'boat'); }

  async member(dir, name, role) {
    const peer = new Peer(dir);
    peer.run(['join', this.run(['invite', '--role', role, '--name', name]), '--peer', this.listen]);
    if (role !== 'station') peer.run(['sync']);
    await peer.serve();
    return peer;
  }
}

export const laptop = { viewport: { width: 1366, height: 800 } };
export const tablet = { viewport: { width: 820, height: 1180 }, hasTouch: true, isMobile: true };

export const shows = (page, selector, text) => page.locator(selector).filter({ hasText: text }).first().waitFor();
export const press = (page, name) => page.getByRole('button', { name, exact: true }).click();
export const picture = (page, name) => process.env.SCREENSHOTS &&
  page.waitForTimeout(1000).then(() => page.screenshot({ path: join(process.env.SCREENSHOTS, `${name}.png`) }));

/** Returns a function that opens pages, whose errors and requests to other sites are added to `problems`. */
export const opener = (browser, problems) => async (url, device, prepare) => {
  const page = await (await browser.newContext(device)).newPage();
  page.on('pageerror', error => problems.push(error.stack));
  page.on('console', message => message.text().includes('Content Security Policy') && problems.push(message.text()));
  page.on('request', request => request.url().includes(new URL(url).origin) || problems.push(`asked the internet for ${request.url()}`));
  page.setDefaultTimeout(20_000);
  await prepare?.(page);
  await page.goto(url);
  return page;
};
