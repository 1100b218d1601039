// The classification of devices, by what their browsers report.

import assert from "node:assert/strict";
import { test } from "node:test";

import { classifyLink, isMobileDevice } from "../device.js";

const WEBKIT = "AppleWebKit/605.1.15 (KHTML, like Gecko) Version/17.5";
const BLINK = "AppleWebKit/537.36 (KHTML, like Gecko) Chrome/130.0.0.0";
const MAC = `(Macintosh; Intel Mac OS X 10_15_7) ${WEBKIT} Safari/605.1.15`;
const LINUX = `(X11; Linux x86_64) ${BLINK} Safari/537.36`;

/** @type {[name: string, userAgent: string, maxTouchPoints: number, pointer: string, isMobile: boolean][]} */
// prettier-ignore
const DEVICES = [
  ["an iPhone", `(iPhone; CPU iPhone OS 17_5 like Mac OS X) ${WEBKIT} Mobile/15E148 Safari/604.1`, 5, "coarse", true],
  ["an iPad", MAC, 5, "coarse", true],
  ["an iPad with a trackpad", MAC, 5, "fine", true],
  ["Firefox on an Android phone", "(Android 14; Mobile; rv:130.0) Gecko/130.0 Firefox/130.0", 5, "coarse", true],
  ["an Android tablet with a mouse", `(Linux; Android 10; K) ${BLINK} Safari/537.36`, 5, "fine", true],
  ["Android's desktop mode", LINUX, 5, "coarse", true],
  ["a Mac", MAC, 0, "fine", false],
  ["a Linux desktop", LINUX, 0, "fine", false],
  ["a laptop with a touch screen", `(Windows NT 10.0; Win64; x64) ${BLINK} Safari/537.36`, 10, "fine", false],
  ["a TV", `(Web0S; Linux/SmartTV) ${BLINK} Safari/537.36`, 0, "coarse", false],
];

for (const [name, userAgent, maxTouchPoints, pointer, isMobile] of DEVICES) {
  test(`${name} is ${isMobile ? "" : "not "}mobile`, () => {
    const navigator = { userAgent: `Mozilla/5.0 ${userAgent}`, maxTouchPoints };
    const matchMedia = (/** @type {string} */ query) => ({
      matches: query === `(pointer: ${pointer})`,
    });
    assert.equal(isMobileDevice({ navigator, matchMedia }), isMobile);
  });
}

test("a mobile device's link is unmetered only if the browser says so", () => {
  /** @type {[connection: object | undefined, mobileLink: string, desktopLink: string][]} */
  const cases = [
    [undefined, "unknown", "unmetered"],
    [{ effectiveType: "4g" }, "unknown", "unmetered"],
    [{ type: "bluetooth" }, "unknown", "unmetered"],
    [{ type: "wifi" }, "unmetered", "unmetered"],
    [{ type: "wifi", saveData: true }, "metered", "metered"],
    [{ type: "cellular" }, "metered", "metered"],
  ];
  for (const [connection, ...expectedLinks] of cases) {
    const links = [5, 0].map((maxTouchPoints) => {
      const navigator = { userAgent: MAC, maxTouchPoints, connection };
      return classifyLink({ navigator, matchMedia: () => ({ matches: false }) });
    });
    assert.deepEqual(links, expectedLinks, JSON.stringify(connection));
  }
});
