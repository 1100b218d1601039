// Passes the token of the page's URL to the player. It runs before the element is defined.

function applyToken() {
  const token = [location.hash, location.search]
    .map((part) => new URLSearchParams(part.slice(1)).get("token"))
    .find(Boolean);
  if (token) document.querySelector("tollbridge-player")?.setAttribute("token", token);
}

applyToken();
// A link that differs only in its fragment does not reload the page.
addEventListener("hashchange", applyToken);
