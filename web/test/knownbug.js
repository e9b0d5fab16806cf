// Tests that are expected to fail, as test/knownbug has them for Go. Each has an entry in docs/known-issues.md.
import assert from 'node:assert/strict';

/** Runs a subtest, which must fail with just this reason. body gets it, to give to the check that shows the bug. */
export const knownBug = (t, reason, body) =>
  t.test(`known bug: ${reason}`, () =>
    process.env.TIDEWATER_SHOW_KNOWN_BUGS
      ? body(reason)
      : assert.rejects(body(reason), error => {
          if (!(error instanceof assert.AssertionError && error.message.startsWith(reason))) throw error;
          return true;
        }),
  );

/** Fails with a reason unless a locator comes to show something. */
export const appears = (locator, reason, timeout = 3000) =>
  locator
    .first()
    .waitFor({ timeout })
    .catch(error => assert.fail(error.name === 'TimeoutError' ? reason : error));
