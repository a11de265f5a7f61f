// A service worker, so that the page itself loads with no network. The client keeps the data.

const FILES = ["/", "/App.js", "/style.css"]

addEventListener("install", (event) => event.waitUntil(caches.open("boards").then((cache) => cache.addAll(FILES))))

addEventListener("fetch", (event) => {
  const { origin, pathname } = new URL(event.request.url)
  if (origin !== location.origin || !FILES.includes(pathname)) return
  const fresh = fetch(event.request).then(async (response) => {
    if (response.ok) await (await caches.open("boards")).put(pathname, response.clone())
    return response
  })
  event.respondWith(fresh.catch(() => caches.match(pathname)))
})
